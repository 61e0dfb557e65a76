"""A cancellation reaches all of a job, wherever its tasks are."""

import threading
import time
from concurrent.futures import ThreadPoolExecutor

import dask
import pytest

from slackwater import Queue, get_client, wait, worker_client
from tests.cluster.fleet import given_up
from tests.cluster.runs import has_ended, note_process
from tests.deploy.processes import eventually


def test_cancel_reaches_calls_that_were_made_before_it(fleet, monkeypatch):
    """An operator cancels the job of a loop of `submit` calls, some of which have not arrived."""
    monkeypatch.setattr(
        "slackwater.client.session.job_numbers.CALLS_GAP_SECONDS", 3600
    )  # so one job
    operator = fleet.start(workers=0)
    operator.ask("set_user", name="ann", state_quota=1_000_000)  # which holds the rest back
    ann = fleet.client(name="ann")
    outputs = [ann.submit(len, b"%10000d" % n) for n in range(200)]
    (job,) = eventually(lambda: operator.ask("history")["jobs"])
    operator.ask("cancel_job", job=job["id"])
    later = ann.submit(len, b"later")
    operator.ask("set_user", name="ann", state_quota=0)
    fleet.worker("w0")
    eventually(lambda: all(each.done() for each in outputs))
    assert [each.status for each in outputs].count("finished") == 0
    assert later.result(60) == 5


# An operator cancels a `map` that has a `batch_size`, and whose calls have not all arrived.


def test_cancel_reaches_the_later_batches_of_a_map(fleet):
    operator = fleet.start(workers=0)
    operator.ask("set_user", name="ann", state_quota=1_000_000)  # which holds the rest back
    ann = fleet.client(name="ann")
    items = [b"%10000d" % n for n in range(400)]
    with ThreadPoolExecutor(1) as thread:
        sending = thread.submit(ann.map, len, items, batch_size=50)
        job, *_ = eventually(lambda: operator.ask("history")["jobs"])
        operator.ask("cancel_job", job=job["id"])
        operator.ask("set_user", name="ann", state_quota=0)
        outputs = sending.result(60)
    fleet.worker("w0")
    eventually(lambda: all(each.done() for each in outputs))
    assert [each.status for each in outputs].count("finished") == 0


def test_another_threads_call_is_no_part_of_a_cancelled_map(fleet):
    operator = fleet.start(workers=0)
    ann = fleet.client(name="ann")
    go_on = threading.Event()

    class Late:
        def __reduce__(self):
            assert go_on.wait(60)
            return str, ("late",)

    with ThreadPoolExecutor(1) as thread:
        sending = thread.submit(ann.map, len, ["early", Late()], batch_size=1, pure=False)
        try:
            (job,) = eventually(lambda: operator.ask("history")["jobs"])
            before = ann.submit(len, "before")
            eventually(lambda: len(operator.ask("history")["jobs"]) == 2)
            operator.ask("cancel_job", job=job["id"])
            after = ann.submit(len, "after")
        finally:
            go_on.set()
        outputs = sending.result(60)
    fleet.worker("w0")
    assert (before.result(60), after.result(60)) == (6, 5)
    eventually(lambda: all(each.done() for each in outputs))
    assert [each.status for each in outputs] == ["cancelled", "cancelled"]


def test_cancel_reaches_the_rest_of_a_graph(fleet):
    """An operator cancels a job whose graph has not all arrived."""
    operator = fleet.start(workers=0)
    operator.ask("set_user", name="ann", state_quota=1_000_000)  # which holds the rest back
    graph = {f"size-{n}": (len, b"%10000d" % n) for n in range(400)}
    ann = fleet.client(name="ann")
    with ThreadPoolExecutor(1) as thread:
        sending = thread.submit(ann.get, graph, list(graph), sync=False)
        (job,) = eventually(lambda: operator.ask("history")["jobs"])
        operator.ask("cancel_job", job=job["id"])
        operator.ask("set_user", name="ann", state_quota=0)
        outputs = sending.result(60)
    fleet.worker("w0")
    eventually(lambda: all(each.done() for each in outputs))
    assert "finished" not in {each.status for each in outputs}


def test_cancel_reaches_the_rest_of_a_map(fleet):
    """An operator cancels a `map` whose calls have not all arrived."""
    operator = fleet.start(workers=0)
    operator.ask("set_user", name="ann", state_quota=1_000_000)  # which holds the rest back
    ann = fleet.client(name="ann")
    with ThreadPoolExecutor(1) as thread:
        sending = thread.submit(ann.map, len, [b"%10000d" % n for n in range(400)])
        (job,) = eventually(lambda: operator.ask("history")["jobs"])
        operator.ask("cancel_job", job=job["id"])
        operator.ask("set_user", name="ann", state_quota=0)
        outputs = sending.result(60)
    fleet.worker("w0")
    eventually(lambda: all(each.done() for each in outputs))
    assert "finished" not in {each.status for each in outputs}


@pytest.mark.parametrize("ending", ["cancel", "restart"])
@pytest.mark.parametrize("is_returned", [False, True])
def test_a_returned_future_can_be_stopped(fleet, is_returned, ending):
    """Whoever was given a future by a task must be able to stop it."""
    client = fleet.start(1)
    began = fleet.folder / "began"

    def endless():
        began.touch()
        while True:
            time.sleep(0.05)

    def launch():
        return get_client().submit(endless)

    future = client.submit(launch).result(60) if is_returned else client.submit(endless)
    eventually(began.exists)
    future.cancel() if ending == "cancel" else client.restart()
    assert future.cancelled()
    assert client.submit(abs, -1).result(20 if is_returned else 60) == 1  # in the only slot


# A cancellation must stop a job's running tasks, whatever fault came just before it.


PATIENCE = 15  # a cancelled task has 5 s to unwind


def endless_task(fleet):
    started = fleet.folder / "started"

    def endless():
        started.touch()
        while True:
            time.sleep(0.02)

    return endless, started


@pytest.mark.parametrize("away", ["scheduler", "w0"])
def test_cancelling_an_output_stops_inner_tasks_once_they_can_be_reached(fleet, away):
    client = fleet.start(2)
    endless, started = endless_task(fleet)
    with dask.annotate(workers=["w0"]):
        inner = dask.delayed(endless)()
    output = client.compute(dask.delayed(max)(inner, dask.delayed(abs)(inner)))
    eventually(started.exists)
    client.submit(abs, -1, workers=["w1"]).result(60)
    fleet.freeze("w0")
    if away == "scheduler":
        fleet.restart("scheduler")  # which waits for w0, so the cancellation comes in its recovery
    else:
        given_up(client, "w0")
    client.cancel([output])
    fleet.thaw("w0")
    assert client.submit(abs, -2, workers=["w0"]).result(PATIENCE) == 2


def test_cancelling_a_job_after_a_restart_stops_tasks_whose_futures_were_dropped(fleet):
    client = fleet.start(1)
    endless, started = endless_task(fleet)
    future = client.submit(endless)
    eventually(started.exists)
    (job,) = fleet.status()["jobs"]
    del future
    client.publish_dataset(later=1)  # so that the release is on disk
    fleet.status()
    fleet.restart("scheduler")
    eventually(lambda: client.ask("workers") and not client.ask("status")["recovering"])
    fleet.command("cancel", job["id"])
    assert client.submit(abs, -2).result(PATIENCE) == 2


@pytest.mark.parametrize("raises", [False, True])
def test_cancelling_a_failed_output_stops_its_inner_tasks(fleet, raises):
    """Cancelling a graph's output stops its inner tasks, even if another of them has raised."""
    client = fleet.start(2)
    began = fleet.folder / "began"

    def endless():
        began.touch()
        while True:
            time.sleep(0.05)

    def other():
        while not began.exists():
            time.sleep(0.05)
        return 1 / (not raises)

    with dask.annotate(workers=["w0"]):
        first = dask.delayed(endless)()
    with dask.annotate(workers=["w1"]):
        second = dask.delayed(other)()
    output = client.compute(first + second)
    eventually(began.exists)
    if raises:
        wait(output, timeout=60)
    output.cancel()
    assert client.submit(abs, -1, workers=["w0"]).result(15 if raises else 60) == 1


@pytest.mark.parametrize("is_released", [False, True])
@pytest.mark.parametrize("is_restarted", [False, True])
def test_a_cancelled_tasks_other_input_does_not_run_again(fleet, is_restarted, is_released):
    """A scheduler's restart must not run finished tasks again for the sake of a cancelled one."""
    client = fleet.start(1, slots=2)
    table = fleet.folder / "table"

    def append():
        with table.open("a") as file:
            file.write("row\n")

    appended, other = client.submit(append), client.submit(bytes, 5_000)
    wait([appended, other], timeout=60)
    first = client.submit(print, appended, other, workers=["absent"])
    last = client.submit(print, first)
    appended.release()
    other.cancel()
    eventually(lambda: first.cancelled() and last.cancelled())
    if is_released:
        other.release()
    eventually(lambda: not any(client.has_what().values()))
    if is_restarted:
        fleet.restart("scheduler")
    assert client.submit(time.sleep, 1).result(60) is None
    assert table.read_text() == "row\n"


# A child that outlives its parent's lost run keeps the tasks that it has submitted itself.


def test_a_child_that_another_client_holds_finishes_after_its_parent_is_lost(fleet):
    client = fleet.start(4)
    begun, again, gate = (fleet.folder / name for name in ["begun", "again", "gate"])

    def grandchild():
        begun.touch()
        while not gate.exists():
            time.sleep(0.02)
        return 5

    def child():
        with worker_client() as inner:
            return inner.submit(grandchild, workers=["w2"]).result()

    def parent():
        if begun.exists():
            return again.touch()
        Queue("children").put(get_client().submit(child, workers=["w1"]))
        while not gate.exists():
            time.sleep(0.02)

    top = client.submit(parent, workers=["w0"], allow_other_workers=True)
    handed_over = Queue("children", client=client).get(timeout=60)
    eventually(begun.exists)
    fleet.kill("w0")
    top.result(60)
    assert again.exists()
    gate.touch()
    assert handed_over.result(15) == 5


def test_the_children_of_a_stopped_child_end_before_the_parent_runs_again(fleet):
    client = fleet.start(4)
    begun = fleet.folder / "begun"

    def grandchild():
        note_process(begun)
        while True:
            time.sleep(0.02)

    def child():
        with worker_client() as inner:
            return inner.submit(grandchild, workers=["w2"]).result()

    def parent():
        if begun.exists():
            return has_ended(begun)
        inner = get_client()
        return inner.submit(str, inner.submit(child, workers=["w1"])).result()

    top = client.submit(parent, workers=["w0"], allow_other_workers=True)
    eventually(begun.exists)
    fleet.kill("w0")
    assert top.result(60) is True
