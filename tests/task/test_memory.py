import mmap
import os
import subprocess

import numpy as np
import pytest
from task.fake_worker import CARRIED, step

from slackwater.config.limits import GIB, MIB
from slackwater.protocol.base import Cause


def test_a_step_is_retried_with_more_and_earlier_ones_are_not(worker, runs):
    def first():
        runs.note("a")
        return np.ones(1000)

    def second(x):
        runs.note("b")
        return np.ones(8 * MIB).sum() + x.sum()

    assert worker.run(step(first), step(second, CARRIED)) == 8 * MIB + 1000
    assert str(runs) == "abb"
    assert worker.needs()[-1].failed
    assert worker.needs()[-1].wanted >= 64 * MIB


def test_a_retry_never_sees_a_changed_value(worker):
    def spoil(carried, given):
        carried += 1
        given += 1
        bytearray(64 * MIB)
        return carried.max(), given.max()

    steps = step(lambda: np.zeros(1000)), step(spoil, CARRIED, 0)
    assert worker.run(*steps, inputs=[worker.place(np.zeros(1000))]) == (1, 1)


def test_loading_and_pickling_are_retried_without_the_task(worker, runs):
    def task(text):
        runs.note()
        return np.broadcast_to(len(text), (6 * MIB,))

    assert worker.run(task, inputs=[worker.place("x" * 20 * MIB)])[-1] == 20 * MIB
    assert str(runs) == "x"


def test_a_task_that_cannot_fit_fails_and_the_process_lives(worker):
    def hoard():
        pile = []
        while True:
            pile.append(str(len(pile)))

    worker.most = 48 * MIB
    assert isinstance(worker.run(hoard), MemoryError)
    assert worker.end.failure.cause == Cause.MEMORY
    assert worker.overshoot < MIB
    assert worker.run(lambda: 1) == 1


def swallow(allocate):
    try:
        allocate()
    except Exception:
        os.path.exists("/no/such/file")  # overwrites errno
        return "fallback"
    return "right"


def in_thread(function):
    from concurrent.futures import ThreadPoolExecutor

    with ThreadPoolExecutor(1) as pool:
        return pool.submit(function).result()


def wrapped():
    try:
        bytearray(40 * MIB)
    except MemoryError:
        raise RuntimeError("something else") from None
    return "right"


def compress():
    import numcodecs

    numcodecs.Zstd(19).encode(bytes(4 * MIB))  # fails with a RuntimeError
    return "right"


TASKS = {
    "python": lambda: swallow(lambda: bytearray(40 * MIB)),
    "numpy": lambda: swallow(lambda: np.ones(5 * MIB)),
    "arrow": lambda: swallow(lambda: __import__("pyarrow").allocate_buffer(60 * MIB)),
    "thread": lambda: in_thread(lambda: swallow(lambda: bytearray(40 * MIB))),
    "wrapped": wrapped,
    "library in a thread": lambda: in_thread(compress),
}


@pytest.mark.parametrize("name", TASKS)
def test_a_hidden_memory_error_does_not_change_the_answer(worker, name):
    assert worker.run(TASKS[name]) == "right"
    assert any(need.failed for need in worker.needs())


def test_waiting_for_a_thread_that_ran_short_does_not_hang(worker):
    def wait():
        import queue
        import threading

        answers = queue.Queue()
        threading.Thread(target=lambda: answers.put(len(bytearray(40 * MIB)))).start()
        return answers.get()

    assert worker.run(wait) == 40 * MIB


def test_a_deliberate_probe_ends_sensibly(worker):
    assert worker.run(lambda: swallow(lambda: np.empty(1000 * GIB))) == "fallback"
    assert worker.run(lambda: swallow(lambda: bytearray(1000 * GIB))) == "fallback"


def test_a_memory_error_raised_by_hand_is_the_tasks_own(worker):
    def refuse():
        raise MemoryError("too big for me")

    assert str(worker.run(refuse)) == "too big for me"
    assert worker.end.failure.cause == Cause.RAISED
    assert not any(need.failed for need in worker.needs())


def test_an_error_that_merely_mentions_memory_is_not_retried(worker):
    def refuse():
        raise RuntimeError("the database is out of memory")

    assert isinstance(worker.run(refuse), RuntimeError)
    assert worker.end.failure.cause == Cause.RAISED


def test_untouched_memory_stays_charged_across_an_import(worker):
    def reserve():
        import sys

        sys.block = np.empty(60 * MIB, "B")
        __import__("decimal")

    worker.run(reserve)
    assert worker.usage.resident > worker.anonymous_bytes() + 55 * MIB


def test_libraries_load_and_work_under_a_small_grant(worker, runs):
    def analyse():
        runs.note()
        import pandas as pd
        import scipy.linalg

        square = np.eye(200) @ np.eye(200)
        frame = pd.DataFrame({"k": ["a", "b"] * 100, "v": scipy.linalg.inv(square).sum(axis=0)})
        return frame.groupby("k").v.sum().to_dict()

    assert worker.run(analyse) == {"a": 100, "b": 100}
    assert str(runs) == "x"
    assert worker.overshoot < MIB
    assert not any(need.unguarded for need in worker.needs())
    assert worker.usage.resident < worker.anonymous_bytes() + 12 * MIB


def test_an_import_that_cannot_fit_fails_clearly(worker):
    worker.most = 32 * MIB
    worker.run(lambda: __import__("pandas").__name__)
    assert worker.end.failure.cause == Cause.MEMORY
    assert worker.end.tainted


def test_a_users_module_is_held_to_the_allowance(worker):
    (worker.files / "heavy.py").write_text("table = b'x' * (60 << 20)")
    assert worker.run(lambda: len(__import__("heavy").table)) == 60 * MIB
    assert worker.overshoot < MIB


def test_threads_start_under_a_small_grant(worker, runs):
    def meet():
        import threading

        runs.note()
        barrier = threading.Barrier(17)
        for _ in range(16):
            threading.Thread(target=barrier.wait).start()
        return barrier.wait() >= 0

    assert worker.run(meet)
    assert str(runs) == "x"


def in_pool(method):
    import multiprocessing

    with multiprocessing.get_context(method).Pool(1) as pool:
        return pool.apply(abs, (-1,))


ESCAPES = {
    "subprocess": lambda: [subprocess.call(["true"]) for _ in range(2)] == [0, 0],
    "fork": lambda: in_pool("fork"),
    "spawn": lambda: in_pool("spawn"),
    "shared map": lambda: len(mmap.mmap(-1, MIB)),
}


@pytest.mark.parametrize("name", ESCAPES)
def test_what_the_limit_cannot_see_is_announced_once(worker, name):
    assert worker.run(ESCAPES[name]) in (1, MIB)
    assert sum(need.unguarded for need in worker.needs()) == 1
