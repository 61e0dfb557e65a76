"""What a user asks of a job, answered alike by its report, by `status` and in a real browser.

Tasks wait for files and not for the clock, so no outcome depends on the machine's speed.
"""

import os
import re
import signal
from operator import add

import msgspec
import pytest
from dask import delayed
from playwright.sync_api import expect

from simulator import shapes
from slackwater import Client, LocalCluster, wait
from slackwater.config.limits import GIB
from slackwater.core.state.notes import note_seen
from slackwater.observe.access import dashboard_link
from slackwater.observe.job_report import JobReport
from slackwater.protocol.observing import Seen, Sighting
from tests.deploy.processes import eventually, free_port
from tests.observe import work
from tests.observe.pages import job_row, search, status_text
from tests.observe.snapshots import TOKEN, make_status, serving
from tests.scenarios.stage import Stage
from tests.standby import pair
from tests.standby.conftest import etcd  # noqa: F401


def told(client, page, *patterns):
    """Waits until the list of jobs says these things, and checks that the other places do."""
    report = None
    for pattern in patterns:
        expect(job_row(page, client)).to_contain_text(re.compile(pattern))
        report = client.report()
        for text in (str(report), report._repr_html_(), status_text(client.ask("status"))):
            assert re.search(pattern, text.replace("&#39;", "'")), text
    return report


def mapped(client, folder):
    names = [f"call-{number}" for number in range(40)]
    return client.map(work.hold_one, [folder] * 40, range(40), key=names)


def chained(client, folder):
    """The slow task is the first step of a chain."""
    calls = [delayed(work.hold_one)(folder, n, dask_key_name=f"call-{n}") for n in range(40)]
    chains = [delayed(abs)(each) for each in calls]
    return client.compute(delayed(sum)([delayed(add)(*chains[at : at + 2]) for at in range(39)]))


@pytest.mark.parametrize("job", [mapped, chained])
def test_a_slow_task_is_named_with_its_worker_while_it_runs_and_afterwards(
    ana, visit, tmp_path, job
):
    page, futures = visit(ana.dashboard_link), job(ana, str(tmp_path))
    worker = eventually(lambda: next(tmp_path.iterdir(), None)).name
    report = told(ana, page, rf"call-13 has run for [\d.]+ s on worker {worker}, against")
    assert report["job"]["left"] is None and "More slots would help." not in report["summary"]
    assert sum(each["runs"] for each in report["groups"]) >= 39
    eventually(lambda: "waiting for a slow task" in ana.report()["summary"])
    seconds = ana.report()["job"]["straggler"]["task"]["seconds"]
    (tmp_path / "go").touch()
    wait(futures)
    report = told(ana, page, rf"call-13 took [\d.]+ s on worker {worker}, against")
    assert 0.5 * seconds < report["job"]["straggler"]["task"]["seconds"] <= report["job"]["seconds"]
    job_row(page, ana).get_by_role("link").click()
    expect(page.locator(".slowest tbody tr").first).to_contain_text(re.compile("call-13"))
    expect(search(page, "call-13")).to_contain_text(report["job"]["id"])


def test_full_cores_are_named_as_the_limit_only_for_tasks_that_compute(visit):
    cores = os.sched_getaffinity(0)
    os.sched_setaffinity(0, {max(cores)})
    try:
        cluster = LocalCluster(n_workers=1, threads_per_worker=2, memory_limit="256MiB")
    finally:
        os.sched_setaffinity(0, cores)
    with cluster, Client(cluster, set_as_default=False) as client:
        page = visit(client.dashboard_link)
        computing = client.map(work.spin, [0.2] * 2000, pure=False)
        eventually(lambda: "more slots would not help" in client.report()["summary"])
        told(client, page, "The cores are the limit")
        client.cancel(computing)
        waiting = client.map(work.nap, range(2000), seconds=0.3)
        eventually(lambda: client.report()["job"]["on_full_cores"] is not None)
        assert "cores are" not in str(client.report()) and waiting


def test_progress_goes_by_work_and_comes_with_the_time_left(ana, visit):
    quick = [delayed(abs)(number) for number in range(600)]
    start = delayed(len)(quick)
    futures = ana.compute([delayed(work.nap)(start, 0.5) for _ in range(300)])
    page = visit(ana.dashboard_link)
    eventually(lambda: ana.report()["job"]["finished"] > 604)
    job = told(ana, page, r"\d+%, about \d+ (s|min) left")["job"]
    naps_left = job["tasks"] - job["finished"]
    assert job["done"] < job["finished"] / job["tasks"] - 0.1
    assert job["left"] > 0.5 * naps_left / 4 / 2
    assert page.locator("progress.running").evaluate("bar => bar.value") < 0.9
    ana.cancel(futures)


def test_a_task_that_no_worker_can_run_says_why(ana, visit):
    page, future = visit(ana.dashboard_link), ana.submit(abs, 1, key="fit", resources={"GPU": 1})
    why = "fit can't start: it needs GPU=1, and no worker has that resource"
    assert told(ana, page, why, "stuck")["cause"] == "stuck"
    expect(page.locator("#findings")).to_contain_text(why)
    ana.cancel(future)
    expect(page.locator("#findings")).to_be_empty()


def test_every_different_error_is_told_with_its_task_and_traceback(ana, visit):
    calls = [delayed(work.parse)(n, dask_key_name=f"parse-{n}") for n in range(32)]
    wait(futures := ana.compute([delayed(add)(each, each) for each in calls for _ in range(2)]))
    page = visit(ana.dashboard_link)
    told(ana, page, "parse-3: KeyError", "parse-5: ZeroDivisionError")
    job_row(page, ana).get_by_role("link").click()
    for line in ("return 1 / number", "return {}[number]"):
        expect(page.locator("pre", has_text=line)).to_have_count(1)
    assert futures


def test_a_key_is_found_as_the_page_shows_it_and_a_job_opens_in_a_new_tab(ana, visit):
    future = ana.submit(work.block, 1, 9, key=("my table-" + "0123456789abcdef" * 2, 17))
    wait(future)
    page = visit(ana.dashboard_link)
    shown = page.locator("#largest td.name", has_text="my table").inner_text()
    link = job_row(page, ana).get_by_role("link").evaluate("link => link.href")
    assert "…" in shown and "key=" not in link
    expect(search(page, shown)).to_contain_text("9.0 MiB")
    expect(visit(link).locator("#report h2")).to_contain_text("finished")
    expect(visit(f"{link}&key=wrong").locator("#connection")).to_contain_text("missing or wrong")
    expect(visit(link).locator("#report h2")).to_contain_text("finished")


def test_a_table_that_many_small_jobs_read_is_among_the_hottest(ana, visit):
    table = ana.submit(work.block, 1, 1, key="prices")
    for _ in range(13):
        ana.compute([delayed(len)(table) for _ in range(2)], sync=True)
    lengths = [delayed(len)(table) for _ in range(104)]
    ana.compute(delayed(sum)([delayed(add)(*lengths[at : at + 2]) for at in range(103)]), sync=True)
    row = visit(ana.dashboard_link).locator("#hottest tbody tr").first
    expect(row).to_contain_text("prices")
    expect(row.locator("[data-label=reads]")).to_have_text("130")
    assert re.search(r"HOTTEST.*\nprices .* 130 ", status_text(ana.ask("status")))


def test_a_search_is_tried_again_until_the_scheduler_is_back(visit):
    def ask(verb, arguments):
        return make_status(2) if verb == "status" else []

    with serving(ask=ask, port=(port := free_port())):
        page = visit(dashboard_link("127.0.0.1", port, TOKEN))
        expect(page.locator("#jobs")).to_contain_text("nightly")
    expect(found := search(page, "part")).to_contain_text("Trying again")
    with serving(ask=ask, port=port):
        expect(found).to_contain_text("knows no key like part")


def test_an_open_page_follows_a_takeover(etcd, visit, tmp_path):  # noqa: F811
    schedulers = pair.Pair(etcd, tmp_path)
    with Client(schedulers.address, token=pair.TOKEN, set_as_default=False) as client:
        leader = schedulers.protected(client)
        future = client.submit(work.hold, tmp_path, "held")
        eventually((tmp_path / "held").exists)
        page = visit(f"{client.dashboard_link}&job={client.report()['job']['id']}")
        expect(page.locator("#report h2")).to_contain_text("running")
        schedulers.signal(leader, signal.SIGKILL)
        (tmp_path / "go").touch()
        expect(page.locator("#report h2")).to_contain_text("finished")
        expect(page.locator("#findings")).to_contain_text("unprotected")
        assert future.result() == "held" and "key=" not in page.url
        assert page.url.partition("#")[0] == client.dashboard_link.partition("#")[0]


@pytest.mark.parametrize(
    ("fault", "times", "job", "words"),
    [
        ("slow_tasks", 10, lambda client: shapes.flat(client, 400, 0.1), "its CPU is slow"),
        ("slow_disk", 100, lambda client: shapes.nightly(client, 300), "using its disk"),
        ("slow_link", 20, lambda client: shapes.shuffles(client, 64, 4), "copying over its link"),
    ],
)
def test_a_sick_machine_is_named_with_what_is_slow_there(visit, fault, times, job, words):
    stage = Stage(
        8, **({"cap": GIB, "link_rate": 250e6} if "link" in fault else {"disk_rate": 1e9})
    )
    stage.run_for(1)
    getattr(stage.cause, fault)("w3", times)
    stage.add_client(job)
    cluster, reports = stage.cluster, stage.scheduler.machine.reports
    assert stage.run_until(lambda: cluster.groups, within=60.0)
    for _ in range(4):  # simulated workers have no processes to look at
        note_seen(
            cluster, cluster.workers["w3"], Seen([Sighting(min(cluster.groups), 1, 1)], False)
        )

    def slowed():
        return [each.id for each in cluster.jobs.values() if words in str(each.slowed_by)]

    assert stage.run_until(slowed, within=60.0)
    status, report = reports.status(), reports.report(slowed()[0])
    said = re.compile(rf"w3.*{words}")
    assert said.search(status_text(status))
    assert said.search(str(JobReport(msgspec.to_builtins(report))))
    with serving(ask=lambda verb, _: status if verb == "status" else report) as port:
        page = visit(dashboard_link("127.0.0.1", port, TOKEN))
        expect(page.locator("#findings")).to_contain_text(said)
        expect(page.locator("#workers tbody tr", has_text="w3")).to_contain_text(words)
        page.locator(f"#jobs tr[data-key='{report.job.id}']").get_by_role("link").click()
        expect(page.locator(".summary")).to_contain_text(said)
