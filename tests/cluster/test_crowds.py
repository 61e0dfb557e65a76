"""Threads whose page faults are not counted, as under Docker's default profile, keep to the cap."""

import ctypes
import mmap
import signal
import socket
import struct
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor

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
