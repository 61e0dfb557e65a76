"""What is said of scripts, progress and totals stays true through waits and restarts."""

import pytest
from msgspec.structs import replace
from playwright.sync_api import expect

from slackwater.config.limits import GIB
from slackwater.core.scheduler.base import events
from slackwater.observe.access import dashboard_link
from slackwater.observe.job_notes import progress_text
from slackwater.protocol import clients
from slackwater.protocol import scripts as steps
from slackwater.protocol.base import ScriptEnded
from tests.core.desk import Desk
from tests.core.test_rights import people
from tests.core.test_submitted_scripts import RUNNER, begun, crash, do, submitted
from tests.deploy.processes import eventually
from tests.observe.snapshots import TOKEN, make_status, serving
from tests.observe.test_true_statements import finish, report, started


def test_a_restart_blames_no_worker():
    desk, ann = started("a")
    specs = [ann.spec() for _ in range(12)]
    ann.change(clients.Submit, 1, "job", 12, ["nap"], specs, [each.key for each in specs])
    for spec in specs[:10]:
        finish(desk, spec.key, 1.0)
    desk.wait(2)
    desk = desk.restarted()
    desk.worker("a")
    desk.wait(2)
    finish(desk, next(iter(desk.cluster.workers["a"].assigned)), 1.0)
    assert not desk.cluster.jobs["1-1"].slowed_by


def test_progress_does_not_fall_back_at_a_slower_stage():
    desk, ann = started("a")
    reads = [ann.spec() for _ in range(10)]
    specs = reads + [replace(ann.spec([reads[-1].key]), group=1) for _ in range(10)]
    ann.change(clients.Submit, 1, "job", 20, ["read", "fit"], specs, [each.key for each in specs])
    shown = []
    for spec in specs[:-1]:
        finish(desk, spec.key, 1.0 if spec.group else 0.1)
        shown.append(progress_text(report(desk).job))
    assert shown[:10] == [f"{count} of 20 tasks" for count in range(1, 11)]
    shares = [int(each.partition("%")[0]) for each in shown[10:]]
    assert shares == sorted(set(shares)) and 85 < shares[-1] < 100


def test_a_scripts_time_is_that_of_its_runs():
    (desk := Desk()).worker("w", slots=4)
    _, ann, _ = people(desk)
    key, _ = submitted(desk, restarts=1)
    begun(desk, key)
    desk.wait(2)
    crash(desk, key)
    desk.wait(5)
    (view,) = do(ann, steps.List())
    assert (view["state"], view["worker"]) == ("queued", "") and 2 <= view["seconds"] < 3.5
    begun(desk, key, number=21)
    desk.wait(5)
    desk.handle(events.WorkerSpoke("w", [ScriptEnded(key, RUNNER, 0, [], 0.5)]))
    assert do(ann, steps.List())[0]["seconds"] == pytest.approx(view["seconds"] + 0.5)


BAR = r"""
import signal
print("a\N{NO-BREAK SPACE}warning")
print(*(f"\r{each}%" for each in range(101)), sep="")
signal.pause()
"""


def test_scripts_are_described_alike_on_every_screen(fleet, visit):
    client, address = fleet.start(1, cap="512MiB"), f"--address={fleet.address}"
    (script := fleet.folder / "bar.py").write_text(BAR)
    first, second = (
        fleet.command("submit", address, f"--id={each}", str(script)).stdout.strip()
        for each in ("x" * 100, "night-2")
    )
    eventually(lambda: "100%" in fleet.command("logs", first).stdout)
    page = visit(client.dashboard_link, width=400)
    expect(page.locator("#scripts")).to_contain_text("It waits for a worker with room")
    expect(page.locator("#period")).to_contain_text("since the scheduler started")
    page.evaluate(f"location.hash = 'job={first}'")
    expect(page.locator(".output")).to_contain_text("100%")
    assert page.locator(".output").text_content() == "a\N{NO-BREAK SPACE}warning\n100%"
    assert page.evaluate("document.documentElement.scrollWidth") <= 400
    page.evaluate("location.hash = 'history=&name=night-2'")
    expect(page.locator("#past-jobs")).to_contain_text("queued")
    assert [job["id"] for job in client.ask("history", name="night-2")["jobs"]] == [second]
    assert "queued" in fleet.command("status").stdout


def test_a_machine_that_joins_later_shows_its_spilling_and_hidden_scripts_are_counted(visit):
    looks = iter(range(1_000_000))

    def status():
        look = next(looks)
        found = make_status(41 if look else 40)
        found.time = 1e9 + look / 128
        for each in found.workers:
            each.spilled = look * GIB // 128 * (each.host == "rack1")
        return found

    fields = "", "night.py", "ana", "finished", 1.0, 1.0, 2.0, 1.0, "w", 1, 0, "", 0
    scripts = [steps.ScriptView(f"{each}-0", *fields) for each in range(46)]
    with serving(status, scripts=lambda step: scripts) as port:
        page = visit(dashboard_link("127.0.0.1", port, TOKEN))
        expect(page.locator("#machines")).to_contain_text("1.0 GiB/s")
        expect(page.locator("#unlisted-scripts")).to_have_text("26 more are in the history.")
