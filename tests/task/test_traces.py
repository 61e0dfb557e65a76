"""A process is tidied only after a task that left traces, so each kind must leave one."""

import ctypes
import os
import signal
import sys

import pytest

from slackwater.config.limits import MIB

ROUNDS = 20  # a tick or a slow task leaves a trace too, and would hide a missing one


def with_no_other_trace(action):
    """A task that has the gate forget all that came before `action`, and the time that it took."""

    def task():
        gate = ctypes.PyDLL(None)
        forget, begin = gate.slackwater_left_traces, gate.slackwater_begin_task
        gate.alarm(0), forget()
        action(gate)
        begin()

    return task


def timers():
    kinds = signal.ITIMER_REAL, signal.ITIMER_VIRTUAL, signal.ITIMER_PROF
    return [signal.getitimer(each)[0] for each in kinds]


@pytest.mark.parametrize(
    "action",
    [
        lambda libc: signal.alarm(500),
        lambda libc: libc.ualarm(999_999, 0),
        lambda libc: signal.setitimer(signal.ITIMER_REAL, 500),
        lambda libc: signal.setitimer(signal.ITIMER_VIRTUAL, 500),
        lambda libc: signal.setitimer(signal.ITIMER_PROF, 500),
    ],
)
def test_no_timer_outlives_a_short_task(worker, action):
    for _ in range(ROUNDS):
        assert worker.run(with_no_other_trace(action)) is None
        assert worker.run(timers) == [0, 0, 0]


@pytest.mark.parametrize(
    "action",
    [
        lambda libc: os.close(1),
        lambda libc: os.closerange(1, 3),
        lambda libc: sys.stdout.detach(),
        lambda libc: setattr(sys, "stdout", None),
        lambda libc: delattr(sys, "stdout"),
    ],
)
def test_the_streams_are_whole_after_a_short_task(worker, action):
    for _ in range(ROUNDS):
        assert worker.run(with_no_other_trace(action)) is None
        assert worker.run(lambda: os.fstat(1) and os.fstat(2) and print("whole")) is None
        assert worker.printed("stdout") == ["whole\n"]


def test_memory_that_short_tasks_touch_without_a_call_is_counted(worker):
    def reserve():
        sys.reserve = __import__("mmap").mmap(-1, 64 * MIB, flags=2)

    def touch():
        for _ in range(16):
            sys.reserve.write_byte(1), sys.reserve.seek(4095, os.SEEK_CUR)

    worker.run(reserve)
    for _ in range(200):
        assert worker.run(touch) is None
        assert worker.held_by_tree() <= worker.held
