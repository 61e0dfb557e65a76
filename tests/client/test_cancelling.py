"""What `cancel` and `restart` reach follows from who still wants each task."""

import time
from pathlib import Path

import pytest

from slackwater import fire_and_forget, get_client, wait
from tests.cluster.runs import has_ended, note_process
from tests.deploy.processes import eventually


def gated(folder, name, *_):
    """Runs until the test lets it end, and leaves a file that says so."""
    note_process(Path(folder, f"{name}.began"))
    while not Path(folder, "go").exists():
        time.sleep(0.02)
    Path(folder, f"{name}.finished").touch()
    return 20


@pytest.fixture
def files(tmp_path):
    class Files:
        folder = str(tmp_path)

        def appear(self, *names):
            eventually(lambda: all((tmp_path / name).exists() for name in names), 30)

        def are_stopped(self, *names):
            eventually(lambda: all(has_ended(tmp_path / f"{name}.began") for name in names), 30)

        def go(self):
            (tmp_path / "go").touch()

    return Files()


def job_called(client, name):
    (job,) = [each["id"] for each in client.ask("status")["jobs"] if name in each["name"]]
    return job


def test_an_operator_stops_a_job_whose_futures_were_dropped(fleet, files):
    client = fleet.start(workers=2)
    total = client.submit(sum, client.map(gated, [files.folder] * 2, "ab"))
    files.appear("a.began", "b.began")
    assert fleet.command("cancel", job_called(client, "gated")).returncode == 0
    files.are_stopped("a", "b")
    eventually(total.cancelled)


@pytest.mark.parametrize("by", ["user", "operator"])
def test_cancelling_stops_the_inner_tasks_of_a_job_that_has_failed(fleet, files, by):
    client = fleet.start(workers=3)
    graph = {"bad": (int, "x"), "both": (max, "left", "right")}
    graph |= {"left": (gated, files.folder, "a"), "right": (gated, files.folder, "b")}
    bad, both = client.get(graph, ["bad", "both"], sync=False, job_name="mine")
    assert isinstance(bad.exception(60), ValueError)
    files.appear("a.began", "b.began")
    if by == "user":
        both.cancel()
    else:
        assert fleet.command("cancel", job_called(client, "mine")).returncode == 0
    files.are_stopped("a", "b")


def test_a_released_output_finishes_though_another_was_cancelled(fleet, files):
    client = fleet.start(workers=3)
    graph = {f"write-{name}": (gated, files.folder, name) for name in "abc"}
    cancelled, released, kept = client.get(graph, list(graph), sync=False)
    files.appear("a.began", "b.began", "c.began")
    cancelled.cancel()
    released.release()
    files.are_stopped("a")
    assert client.submit(abs, -1).result(60) == 1  # so the release has been acted on
    files.go()
    files.appear("b.finished")
    assert kept.result(60) == 20


def test_restart_spares_what_a_published_result_and_another_user_need(fleet, files):
    bob, ann = fleet.start(workers=2), fleet.client(name="ann")
    raw, own = ann.submit(gated, files.folder, "raw"), ann.submit(gated, files.folder, "own")
    fire_and_forget(own)
    ann.publish_dataset(ann.submit(lambda x: x + 1, raw), name="table")
    his = bob.submit(lambda x: 2 * x, bob.get_dataset("table"))
    files.appear("raw.began", "own.began")
    ann.restart()
    files.are_stopped("own")
    files.go()
    assert (his.result(60), bob.get_dataset("table").result(60)) == (42, 21)


def test_a_stopped_task_spares_the_children_that_it_fired_or_published(fleet, files):
    def driver(folder):
        client = get_client()
        fired, named, awaited = client.map(gated, [folder] * 3, ["fired", "named", "awaited"])
        fire_and_forget(fired)
        client.publish_dataset(named, name="model")
        wait(awaited)

    other, outer = fleet.start(workers=2, slots=2, cap="700MiB"), fleet.client()
    future = outer.submit(driver, files.folder)
    files.appear("fired.began", "named.began", "awaited.began")
    eventually(lambda: other.list_datasets() and future.status == "pending")
    outer.close()
    files.are_stopped("awaited")
    files.go()
    files.appear("fired.finished")
    assert other.get_dataset("model").result(60) == 20


def test_an_operator_stops_the_second_run_of_a_client_that_has_gone(fleet, tmp_path):
    first, second = tmp_path / "first.lock", tmp_path / "second"  # a lock file marks nothing

    def never_ends_again():
        if first.exists():
            note_process(second)
            time.sleep(3600)
        first.touch()
        return bytes(1_000_000)

    client, operator = fleet.start(1), fleet.client()
    wait(_held := client.submit(never_ends_again))
    fleet.restart("w0")
    eventually(second.exists)
    job = job_called(client, "never_ends_again")
    client.close()
    eventually(lambda: "finished, 1 running on" in fleet.command("status").stdout)
    assert fleet.command("cancel", job).returncode == 0
    assert operator.submit(abs, -1).result(60) == 1
    eventually(lambda: has_ended(second))
