"""Threads whose page faults are not counted, as under Docker's default profile, keep to the cap."""

import ctypes
import errno
import mmap
import select
import signal
import socket
import struct
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from slackwater.runtime.worker.crowds import period
from tests.cluster.paged_work import confine
from tests.cluster.rig import CAP, MIB, Rig

PIPES = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}


@pytest.fixture(scope="module")
def rig():
    with (
        ThreadPoolExecutor(1, initializer=confine) as starter,
        starter.submit(Rig, 1).result() as rig,
    ):
        yield rig


def in_threads(count, function):
    """Calls it in all at once, with each one's number."""
    ready = threading.Barrier(count)
    with ThreadPoolExecutor(count) as pool:
        return list(pool.map(lambda at: (ready.wait(), function(at))[1], range(count)))


def burst(blocked=()):
    reserve, each = mmap.mmap(-1, 16 * CAP, mmap.MAP_PRIVATE), 2 * CAP // 200
    start = ctypes.addressof(ctypes.c_char.from_buffer(reserve))

    def fill(at):
        signal.pthread_sigmask(signal.SIG_BLOCK, blocked)
        ctypes.memset(start + at * each, 1, each)

    return len(in_threads(200, fill))


def test_many_that_fill_at_once_keep_to_the_cap(rig):
    assert rig.on("0", burst).result(120) == 200
    rig.check_cap()


@pytest.mark.xfail(reason="journal/bugs/paged-threads-pass-the-cap.md")
def test_so_do_counted_ones_that_block_their_signals_while_they_are_paged():
    with Rig(1) as counted:
        assert counted.on("0", burst, signal.valid_signals()).result(60) == 200


def test_their_waits_are_neither_cut_short_nor_endless(rig):
    def wait(_):
        libc, (one, _) = ctypes.CDLL(None), socket.socketpair()
        one.setsockopt(socket.SOL_SOCKET, socket.SO_RCVTIMEO, struct.pack("ll", 0, 100_000))
        with pytest.raises(BlockingIOError):
            one.recv(1)
        return libc.usleep(100_000), libc.poll(None, 0, 100), threading.Event().wait(0.1)

    assert set(rig.on("0", in_threads, 64, wait).result(120)) == {(0, 0, False)}


def libcs_waits():
    """Makes each for 0.1 s, and returns the names of those that ended sooner or were cut short."""
    libc, length = ctypes.CDLL(None, use_errno=True), struct.pack("ll", 0, 100_000_000)
    room, cut = ctypes.create_string_buffer(128), []
    with select.epoll() as epoll, socket.create_server(("127.0.0.1", 0)) as server:
        server.setsockopt(socket.SOL_SOCKET, socket.SO_RCVTIMEO, struct.pack("ll", 0, 100_000))
        for name, *arguments in [
            ("usleep", 100_000),
            ("poll", None, 0, 100),
            ("pselect", 0, None, None, None, length, None),
            ("epoll_wait", epoll.fileno(), room, 1, 100),
            ("sigtimedwait", bytes(128), None, length),
            ("accept", server.fileno(), None, None),
        ]:
            began = time.monotonic()
            outcome = getattr(libc, name)(*arguments)
            if time.monotonic() < began + 0.09 or (outcome and ctypes.get_errno() == errno.EINTR):
                cut.append(name)
    return cut


def test_nor_are_those_that_no_signal_may_restart(rig):
    assert rig.on("0", in_threads, 64, lambda _: libcs_waits()).result(120) == [[]] * 64


def test_nor_are_they_while_memory_is_paged_out(rig):
    def work():
        with ThreadPoolExecutor(1) as pool:
            filling, cut = pool.submit(lambda: np.ones(2 * CAP, np.uint8).sum()), []
            while not filling.done():
                cut += libcs_waits()
        return cut

    assert rig.on("0", work).result(120) == []


def test_the_tasks_own_signal_ends_a_wait_while_it_is_paged(rig):
    def work():
        old, libc = signal.signal(signal.SIGALRM, lambda *_: None), ctypes.CDLL(None)
        with ThreadPoolExecutor(1, "", signal.pthread_sigmask, (0, [signal.SIGALRM])) as pool:
            filling, outcomes = pool.submit(lambda: np.ones(2 * CAP, np.uint8).sum()), set()
            while not filling.done():
                signal.setitimer(signal.ITIMER_REAL, 0.02, 0.02)
                outcomes.add(libc.poll(None, 0, 100_000))
        signal.setitimer(signal.ITIMER_REAL, 0), signal.signal(signal.SIGALRM, old)
        return outcomes

    assert rig.on("0", work).result(120) == {-1}


def test_their_writes_are_whole(rig):
    def copy(_):
        with subprocess.Popen(["sh", "-c", "sleep 0.1; wc -c"], bufsize=0, **PIPES) as program:
            program.stdin.write(bytes(MIB))
            return int(program.communicate()[0])

    assert set(rig.on("0", in_threads, 32, copy).result(120)) == {MIB}


@pytest.mark.parametrize(
    ("threads", "cores", "mib", "microseconds"),
    [(3, 4, -1, 0), (32, 4, 256, 0), (200, 4, 256, 4000), (200, 4, 16, 1000), (200, 32, 8, 200)],
)
def test_they_look_as_often_as_the_room_requires(threads, cores, mib, microseconds):
    assert period(threads, cores, mib * MIB) == microseconds
