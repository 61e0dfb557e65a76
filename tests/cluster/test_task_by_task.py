"""In a graph, errors, retries, crashes and waits go by the user's task."""

import os
import signal
import time
from collections import Counter
from pathlib import Path

import numpy as np
import pytest
from dask import delayed

from slackwater import Client, KilledWorker, LocalCluster, ResultDiverged, wait


def step(log, number, *inputs, act=None):
    with open(log, "a") as file:
        file.write(f"{number}\n")
    return sum(inputs) + 1 if act is None else act(log)


def runs(log):
    return Counter(map(int, Path(log).read_text().split()))


def rows(log, acts, count=8):
    """Each output takes two tasks, of which the second takes the first."""
    outputs = []
    for row in range(count):
        first = delayed(step)(log, row, act=acts.get(row), dask_key_name=f"first-{row}-{id(acts)}")
        second = delayed(step)(log, 100 + row, first)
        outputs.append(delayed(lambda *parts: parts)(first, second))
    return outputs


@pytest.fixture
def log(tmp_path):
    return str(tmp_path / "log")


def fail(log):
    raise ValueError("only this row")


@pytest.mark.parametrize("bad", [0, 1, 5, 7])
def test_an_error_fails_only_its_own_users_and_nothing_runs_twice(client, log, bad):
    futures = client.compute(rows(log, {bad: fail}))
    wait(futures)
    assert [each.status == "error" for each in futures] == [row == bad for row in range(8)]
    with pytest.raises(ValueError, match="only this row"):
        futures[bad].result()
    assert client.gather(futures, errors="skip") == [(1, 2)] * 7
    assert set(runs(log).values()) == {1} and len(runs(log)) == 15
    with pytest.raises(ValueError, match="only this row"):
        client.recreate_error_locally(futures[bad])
    assert client.recreate_task_locally(futures[bad - 1]) == (1, 2)


def test_two_errors_fail_no_third_output(client, log):
    futures = client.compute(rows(log, {2: fail, 3: fail}))
    wait(futures)
    assert [each.status == "error" for each in futures] == [row in (2, 3) for row in range(8)]


def test_a_random_task_makes_only_its_own_users_irreplaceable(log):
    parts = [delayed(os.urandom if row % 2 else bytes)(2_000 + row) for row in range(8)]
    join = delayed(lambda *pieces: b"".join(pieces))
    outputs = join(*parts[::2]), join(parts[1], parts[3]), join(parts[5], parts[7])
    with (
        LocalCluster(n_workers=1, memory_limit="256MiB") as cluster,
        Client(cluster, set_as_default=False) as client,
    ):
        seeded, read, unread = client.compute(outputs)
        wait(unread), seeded.result(), read.result()
        (worker,) = cluster.workers.values()
        os.killpg(worker.pid, signal.SIGKILL)
        assert client.submit(len, seeded).result() == 8_012
        for random in read, unread:
            with pytest.raises(ResultDiverged):
                client.submit(len, random).result()


def test_only_the_task_that_failed_is_retried(client, log):
    def flaky(log):
        return 1 / (runs(log)[3] > 2)

    assert client.gather(client.compute(rows(log, {3: flaky}), retries=2)) == [(1, 2)] * 8
    assert {number: times for number, times in runs(log).items() if times > 1} == {3: 3}


def test_each_step_of_a_chain_has_its_own_retries(client, log):
    def flaky(number, value):
        step(log, number)
        if number % 3 and runs(log)[number] == 1:
            raise OSError("only once")
        return value + 1

    ends = []
    for row in range(4):
        value = 0
        for number in range(3 * row, 3 * row + 3):
            value = delayed(flaky)(number, value)
        ends.append(value)
    assert client.compute(delayed(sum)(ends), retries=1).result() == 12
    assert runs(log) == {number: 2 if number % 3 else 1 for number in range(12)}


def test_a_crash_is_pinned_on_its_task(log):
    cluster = LocalCluster(n_workers=1, threads_per_worker=1, memory_limit="512MiB")
    with cluster, Client(cluster, set_as_default=False) as client:
        with pytest.warns(RuntimeWarning) as warned:
            futures = client.compute(rows(log, {2: lambda _: os.kill(os.getpid(), signal.SIGKILL)}))
            wait(futures)
        assert any("will start again" in str(each.message) for each in warned)
        assert {number for number, times in runs(log).items() if times > 1} == {2}
        assert [each.status == "error" for each in futures] == [row == 2 for row in range(8)]
        assert isinstance(futures[2].exception(), KilledWorker)


def test_a_task_that_waits_holds_up_no_other(client, log):
    def await_last_row(log):
        while 107 not in runs(log):
            time.sleep(0.01)
        return 1

    assert client.gather(client.compute(rows(log, {1: await_last_row}))) == [(1, 2)] * 8
    assert set(runs(log).values()) == {1}


def test_a_cancelled_output_takes_its_own_tasks_with_it(client, log):
    go = Path(f"{log}-go")

    def gate(log):
        while not go.exists():
            time.sleep(0.01)
        return 0

    start = delayed(step)(log, 99, act=gate)
    firsts = [delayed(step)(log, row, start) for row in range(8)]
    outputs = [delayed(max)(each, delayed(step)(log, 100, each)) for each in firsts]
    opened, *futures = client.compute([start, *outputs])
    futures[4].cancel()
    client.scheduler_info()
    go.touch()
    assert client.gather(futures[:4] + futures[5:]) == [2] * 7 and opened.result() == 0
    assert 4 not in runs(log) and runs(log)[100] == 7


def test_large_and_unpicklable_results_are_passed_on(client, log):
    sizes = [delayed(bytes)(12_000_000 + row) for row in range(16)]
    pairs = [delayed(lambda a, b: len(a) + b)(each, delayed(len)(each)) for each in sizes]
    assert client.compute(delayed(sum)(pairs)).result() == 2 * (16 * 12_000_000 + 120)
    streams = [delayed(lambda n: n if n < 3 else (i for i in [n]))(row) for row in range(8)]
    ends = [delayed(lambda a, _: a if type(a) is int else next(a)) for _ in streams]
    ends = [end(each, delayed(id)(each)) for end, each in zip(ends, streams, strict=True)]
    assert client.compute(delayed(sum)(ends)).result() == 28


def test_a_task_fits_that_takes_only_the_small_ones_of_many_parts(client, log):
    parts = [delayed(bytes)(1_500_000 if row % 8 else 9, pure=False) for row in range(8 * 36)]
    sizes = delayed(sum)([delayed(len)(each) for each in parts])
    few = delayed(lambda *pieces: sum(map(len, pieces[1:])))(sizes, *parts[::8])
    rest = [delayed(lambda part, _: len(part))(each, few) for each in parts]
    assert client.gather(client.compute([few, delayed(sum)(rest)])) == [324, 378_000_324]


def test_one_giant_among_small_parts_is_not_copied():
    parts = [delayed(np.ones)(110 << 17 if row == 5 else 9, pure=False) for row in range(8)]
    outputs = [delayed(lambda part, _: part.sum())(each, delayed(len)(each)) for each in parts]
    with (
        LocalCluster(n_workers=1, memory_limit="256MiB") as cluster,
        Client(cluster, set_as_default=False) as client,
    ):
        assert client.gather(client.compute(outputs)) == [9] * 5 + [110 << 17] + [9] * 2


def test_an_inner_task_can_be_explained(client, log):
    acts = {}
    futures = client.compute(rows(log, acts))
    wait(futures)
    (found,) = client.ask("explain", name=f"first-5-{id(acts)}")
    assert found["name"] == f"first-5-{id(acts)}"
