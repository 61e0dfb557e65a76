"""What the dashboard shows to those who run a cluster for many users."""

import os
import re
import shlex
import subprocess
import sys

import pytest
from playwright.sync_api import expect

from slackwater.config.limits import GIB
from slackwater.core.scheduler.base import events
from slackwater.observe import scripts
from slackwater.observe.access import dashboard_key, dashboard_link, link_with_key
from slackwater.protocol import scripts as steps
from slackwater.protocol.viewers import key_for
from slackwater.protocol.views import EnvironmentView, LostWorker, StoreView, UserView
from tests.core.desk import Desk
from tests.core.test_rights import ANN, BOB, people
from tests.core.test_submitted_scripts import RUNNER, begun, crash, do, submitted
from tests.observe import work
from tests.observe.pages import job_row, status_text
from tests.observe.snapshots import AWKWARD, TOKEN, make_status, serving
from tests.observe.test_server import get

OPERATORS = dashboard_key(TOKEN)
ANNS, BOBS = key_for(OPERATORS, "ann", ANN), key_for(OPERATORS, "bob", BOB)
ID = "'; echo private <i>"


def test_the_command_on_a_running_jobs_page_stops_it(ana, visit, tmp_path):
    future = ana.submit(work.hold, tmp_path, "runaway")
    page = visit(ana.dashboard_link)
    job_row(page, ana).get_by_role("link").click()
    program, *words = shlex.split(page.locator(".command").inner_text())
    assert program == "slackwater" and ana.link.token not in page.content()
    env = os.environ | {"SLACKWATER_TOKEN": ana.link.token}
    subprocess.run([sys.executable, "-m", program, *words], env=env, check=True)
    expect(page.locator("#report h2")).to_contain_text("cancelled")
    expect(page.locator(".command")).to_have_count(0)
    del future


def test_each_machine_has_its_totals_and_one_full_worker_does_not_put_it_first(visit):
    status = make_status(40)
    for index, worker in enumerate(status.workers):
        worker.host, worker.state, worker.paused = f"host{index // 10 + 1}", "running", ""
        worker.overhead = worker.task_memory = worker.in_memory = GIB
        worker.on_disk = worker.packed = 2 * GIB * (index >= 30) + 5 * GIB * (index == 20)
        worker.spilled = 3 * worker.on_disk
    status.workers[0].state = "paused"
    status.lost = [LostWorker("w", "w:1", AWKWARD, status.time, "it left")]
    with serving(lambda: status) as port:
        rows = visit(dashboard_link("127.0.0.1", port, TOKEN)).locator("#machines tbody tr")
        expect(rows).to_contain_text([f"{AWKWARD} 1 lost", "host4", "host3", "1 paused", "host2"])
        totals = ["host4", "10", "30.0 GiB of 160 GiB", "20.0 GiB", "20.0 GiB", "", "60.0 GiB"]
        expect(rows.nth(1).locator("td")).to_have_text([*totals, "0 B"])
    assert re.search(r"host4 +10 +160 GiB +30.0 GiB.* 60.0 GiB.*\nhost3", status_text(status))


def test_slots_environments_and_the_store_are_shown_among_600_users(visit):
    status = make_status(1)
    status.users = [UserView(f"user{n}", kept=GIB - n) for n in range(600)]
    status.users.append(UserView("night", weight=1000, min_slots=1500, max_slots=1900))
    status.environments = [EnvironmentView(AWKWARD, "", {}, 0, 0, 3, 12)]
    status.store = StoreView("s3://bucket", 7, GIB, 2, "", {})
    with serving(lambda: status) as port:
        page = visit(dashboard_link("127.0.0.1", port, TOKEN))
        expect(page.locator("#users [data-key=night] td")).to_contain_text(["1,500", "1,900"])
        expect(page.locator("#environments td")).to_have_text([AWKWARD, "0", "12", "0", "3"])
        expect(page.locator("#store td")).to_have_text(["s3://bucket", "7", "1.0 GiB", "2"])
        page.get_by_role("button", name="Show 594 more").click()
        expect(page.locator("#users tbody tr")).to_have_count(601)


@pytest.fixture
def port():
    """Ann has a script that failed, and one that runs."""
    desk = Desk()
    desk.worker("w", slots=4)
    people(desk)
    failed, running = submitted(desk, 10)[0], submitted(desk, 11, id=ID)[0]
    do(begun(desk, failed, 20), steps.Exit(failed, RUNNER, 3))
    crash(desk, failed)
    printed = b"first\n" + b"more\n" * 9000 + b"\xff\x1b[2J<i>private</i>\n"
    do(begun(desk, running, 21), steps.Write(running, RUNNER, 0, printed))

    def ask(verb, arguments):
        return desk.handle(events.Inspect(verb, arguments))

    with serving(ask=ask, scripts=lambda step: ask("script", {"step": step})) as port:
        yield port


def test_a_script_has_its_exit_status_the_end_of_its_output_and_a_way_to_stop_it(port, visit):
    page = visit(link_with_key("127.0.0.1", port, ANNS))
    expect(page.locator("#scripts .state")).to_have_text(["running", "failed"])
    expect(page.locator("#scripts [data-label='exit status']")).to_have_text(["", "3"])
    expect(page.locator("#scripts")).to_contain_text(ID)
    expect(page.locator("#jobs")).to_have_text("None")
    page.locator("#scripts a").first.click()
    expect(page.locator(".output")).to_have_text("more\n" * 39 + r"\xff\x1b[2J<i>private</i>")
    commands = ["slackwater cancel 11-0", "slackwater logs 11-0"]
    expect(page.locator(".command")).to_have_text(commands)
    assert page.locator("main i").count() == 0


@pytest.mark.parametrize("path", ["/api/overview", "/api/job?job=11-0"])
def test_another_users_key_shows_neither_a_scripts_output_nor_its_id(port, path):
    answers = [get(port, path, key) for key in (OPERATORS, BOBS, ANNS, BOBS)]
    assert {status for status, _ in answers} == {200}
    assert ["private" in text for _, text in answers] == [True, False, True, False]


def test_no_number_of_successes_hides_a_script_that_failed_or_runs():
    def script(number, state, ended):
        return steps.ScriptView(
            f"{number}-1", "", "a.py", "ann", state, 1, 1, ended, 1, "w", 1, 0, "", 0
        )

    known = [script(1, "running", None), script(2, "failed", 2)]
    known += [script(number, "finished", number) for number in range(3, 10_000)]
    shown = scripts.Scripts(lambda *_: known).notable("ann")
    assert shown == [known[0], *known[: -scripts.SHOWN_ENDED - 1 : -1], known[1]]
