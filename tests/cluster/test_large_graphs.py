"""Each task of a graph with many for each slot is lost, cancelled, retried and judged by itself.

Version 0.3 scheduled the tasks of graphs of this size together, as tiles.
"""

import os
import time
from collections import Counter
from pathlib import Path

import numpy as np
import pytest
from dask import delayed

from slackwater import Lock, ResultDiverged, get_client, get_worker
from tests.cluster.fleet import given_up, worker_names
from tests.cluster.runs import has_ended, note_process
from tests.deploy.processes import eventually

SUMS, ROOMY = 150, "4GiB"


def start_sums(client, part, total, after=lambda _: None, **options):
    """Each output takes four parts. `part` gives a part's task, and `after` what a sum awaits."""
    graph = {("part", n): part(n) for n in range(4 * SUMS)}
    for n in range(SUMS):
        graph["sum", n] = total, after(n), *[("part", 4 * n + at) for at in range(4)]
    return list(client.get(graph, [("sum", n) for n in range(SUMS)], sync=False, **options))


def add(_, *values):
    return sum(values)


def join(_, *parts):
    return b"".join(each[:8] for each in parts)


def until(path):
    while not os.path.exists(path):
        time.sleep(0.02)


def raise_once(path):
    if not os.path.exists(path):
        Path(path).touch()
        raise OSError("a passing error")


def load_table(path):
    until(path)
    raise FileNotFoundError("no such table")


@pytest.mark.parametrize("count", [20_000, 100_000])
def test_a_failed_input_under_a_wide_sum_holds_up_nobody(fleet, count):
    client, other = fleet.start(workers=2, cap=ROOMY), fleet.client()
    graph = {("score", n): (add, n, "table") for n in range(count)}
    graph |= {"total": (sum, list(graph)), "table": (load_table, go := str(fleet.folder / "go"))}
    total = client.get(graph, "total", sync=False)
    eventually(lambda: other.ask("status")["tasks"] > count // 32)
    Path(go).touch()
    assert isinstance(total.exception(30), FileNotFoundError)
    assert other.submit(abs, -1).result(30) == 1
    assert other.ask("status")["longest_stall"] < 3


def part_of(model, n, folder):
    # A file would mark it as a writer, and its result would be saved.
    os.makedirs(f"{folder}/where/{n} {get_worker().name}", exist_ok=True)
    time.sleep(0.002)
    return model[:8] * 500


def parts_of_a_random_model(fleet):
    """They are made and kept, and the model is gone. Also returns each sum's parts on w0."""
    client, folder = fleet.start(workers=3, cap=ROOMY), str(fleet.folder)
    for name in worker_names(client):  # or one that is slow to start would get no part
        client.submit(np.zeros, 1, workers=[name], pure=False).result(60)
    late = client.submit(int, resources={"LATE": 1})
    model = client.submit(os.urandom, 4_000, pure=False)
    sums = start_sums(client, lambda n: (part_of, model, n, folder), join, lambda _: late)
    expected = model.result()[:8] * 4
    model.release()
    eventually(lambda: any(job["finished"] == 4 * SUMS for job in client.ask("status")["jobs"]))
    eventually(lambda: "urandom" not in str(client.has_what()))
    lines = map(str.split, os.listdir(fleet.folder / "where"))
    away = Counter(int(n) // 4 for n, name in lines if name == "w0")
    assert 0 < len(away) < SUMS
    return client, sums, expected, away


def let_sums_start(fleet):
    fleet.worker("late", cap=ROOMY, machine=5, flags=["--resources=LATE=1"])


def test_a_killed_worker_takes_no_other_workers_irreplaceable_parts_with_it(fleet):
    _, sums, expected, away = parts_of_a_random_model(fleet)
    fleet.kill("w0")
    fleet.worker("w0", cap=ROOMY, flags=[f"--spill-dir={fleet.folder / 'empty'}"])
    assert isinstance(sums[min(away)].exception(60), ResultDiverged)
    let_sums_start(fleet)
    assert {each.result(60) for n, each in enumerate(sums) if n not in away} == {expected}


@pytest.mark.parametrize("is_given_up", [False, True])
def test_a_frozen_workers_irreplaceable_parts_are_used_when_it_is_back(fleet, is_given_up):
    client, sums, expected, away = parts_of_a_random_model(fleet)
    fleet.freeze("w0")
    given_up(client, "w0")
    if is_given_up:
        assert fleet.command("retire", "--gone", "w0").returncode == 0
        assert isinstance(sums[min(away)].exception(60), ResultDiverged)
        # A sum that has failed lets its parts on other workers go.
        sums = [each for n, each in enumerate(sums) if away[n] in (0, 4)]
        assert 4 in away.values()
    fleet.thaw("w0")
    eventually(lambda: "w0" in worker_names(client))
    eventually(lambda: not any(each.status == "error" for each in sums))
    let_sums_start(fleet)
    assert {each.result(60) for each in sums} == {expected}


def shifted(base, n, tried):
    if n == 0:
        raise_once(tried)
    return base + n


def start_from_inputs(client, task, *more, **options):
    """Even sums follow from the first input, and odd ones from the second. Part 0 has the third."""
    inputs = []
    for value in (1_000, 2_000, 1_000):
        inputs.append(client.submit(int, value, pure=False))
        inputs[-1].result()  # so that no two are written in one row

    def part(n):
        return task, inputs[n // 4 % 2 if n else 2], n, *more

    sums = start_sums(client, part, add, **options)
    expected = [4_000 * (1 + n % 2) + 16 * n + 6 for n in range(1, SUMS)]
    assert [each.result(60) for each in sums[1:]] == expected
    return sums[0], inputs


def forgotten_and_written(client):
    eventually(lambda: client.ask("status")["tasks"] < 20)
    client.publish_dataset(mark="which waits for the disk")


def test_a_retried_part_outlives_its_neighbours_input_and_a_restart(fleet):
    client = fleet.start(workers=3, cap=ROOMY)
    late = client.submit(int, resources={"LATE": 1})
    first, inputs = start_from_inputs(
        client, shifted, str(fleet.folder / "tried"), after=lambda n: n or late, retries=1
    )
    inputs[1].release()
    forgotten_and_written(client)
    fleet.restart("scheduler")
    let_sums_start(fleet)
    assert first.result(60) == 4_006


def test_a_part_that_its_user_retried_is_made_again_after_a_restart(fleet):
    client = fleet.start(workers=3, cap=ROOMY)
    first, inputs = start_from_inputs(client, shifted, str(fleet.folder / "tried"))
    assert isinstance(first.exception(60), OSError)
    first.retry()
    assert first.result(60) == 4_006
    for each in inputs:
        each.release()
    forgotten_and_written(client)
    fleet.restart("scheduler")
    assert client.submit(abs, first).result(60) == 4_006
    for name in ("w0", "w1", "w2"):
        fleet.kill(name)
    fleet.restart("scheduler")  # which has kept the sum itself, as it is tiny
    for name in ("w0", "w1", "w2"):
        fleet.worker(name, cap=ROOMY)
    assert client.submit(int, first).result(60) == 4_006


def shifted_slowly(base, n, go):
    if n == 0:
        until(go)
    return base + n


def test_cancelling_an_input_spares_a_running_part_that_does_not_take_it(fleet):
    client = fleet.start(workers=3, cap=ROOMY)
    first, inputs = start_from_inputs(client, shifted_slowly, go := str(fleet.folder / "go"))
    inputs[1].cancel()
    client.submit(int).result(60)
    Path(go).touch()
    assert first.result(60) == 4_006


def future_of(n, folder):
    if n % 100 == 5:
        raise_once(f"{folder}/tried-{n}")
    return get_client().submit(abs, -n, pure=False)


def add_futures(_, *futures):
    return sum(get_client().gather(list(futures)))


def test_a_part_that_raises_frees_no_other_parts_future(fleet):
    client, folder = fleet.start(workers=2, cap=ROOMY, slots=2), str(fleet.folder)
    late = client.submit(int, resources={"LATE": 1})
    sums = start_sums(
        client, lambda n: (future_of, n, folder), add_futures, lambda _: late, retries=1
    )
    eventually(lambda: any(job["finished"] == 4 * SUMS for job in client.ask("status")["jobs"]))
    let_sums_start(fleet)
    assert [each.result(60) for each in sums] == [16 * n + 6 for n in range(SUMS)]


def stuck_at_five(n, folder):
    if n == 5:
        note_process(Path(folder, "began"))
        until(f"{folder}/never")
    return n


def test_a_stuck_part_holds_back_no_other_and_can_be_cancelled(fleet):
    client = fleet.start(workers=3, cap=ROOMY)
    sums = start_sums(client, lambda n: (stuck_at_five, n, str(fleet.folder)), add)
    stuck = sums.pop(1)
    assert [each.result(30) for each in sums] == [16 * n + 6 for n in range(SUMS) if n != 1]
    eventually((fleet.folder / "began").exists)
    stuck.cancel()
    eventually(lambda: has_ended(fleet.folder / "began"))


def under_lock(n):
    (lock := Lock("ledger")).acquire()
    if n != 1:
        lock.release()
    return n


def test_a_lock_passes_on_when_the_part_that_holds_it_ends(fleet):
    client = fleet.start(workers=1, cap="8GiB", slots=2)
    sums = start_sums(client, lambda n: (under_lock, n), add)
    assert client.submit(sum, sums).result(90) == sum(range(4 * SUMS))


def test_two_large_parts_among_tiny_ones_fit_their_user(fleet):
    client = fleet.start(workers=2, cap="256MiB")
    sizes = [80 << 20 if n in (101, 301) else 1_000 for n in range(4 * SUMS)]
    parts = [delayed(np.ones)(size, "u1", pure=False) for size in sizes]
    total = delayed(lambda parts: sum(each.nbytes for each in parts))(parts)
    assert client.compute(total).result(90) == sum(sizes)


def begun_slowly(_, folder):
    with open(f"{folder}/began", "a") as file:
        file.write(".")
    until(f"{folder}/go")
    return 0


def test_no_part_begins_once_its_input_is_cancelled(fleet):
    client, began = fleet.start(workers=1, cap="8GiB", slots=3), fleet.folder / "began"
    (base := client.submit(int)).result()
    sums = start_sums(client, lambda _: (begun_slowly, base, str(fleet.folder)), add)
    eventually(lambda: began.exists() and len(began.read_text()) == 3)
    base.cancel()
    client.submit(abs, -1).result(30)  # which finds a slot only once the worker has heard
    (fleet.folder / "go").touch()
    eventually(lambda: all(each.cancelled() for each in sums))
    client.submit(abs, -2).result(30)
    assert len(began.read_text()) == 3
