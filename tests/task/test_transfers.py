"""The gate's reads and writes give what the kernel's would, if no signal of its own had come."""

import fcntl
import os
import signal
import socket
import struct
import subprocess
import sys
import termios
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from slackwater.config.limits import MIB

SIZE = 12 * MIB


def queued(descriptor):
    return struct.unpack("i", fcntl.ioctl(descriptor, termios.FIONREAD, bytes(4)))[0]


def await_true(check):
    while not check():
        time.sleep(0.001)


def halves(data):
    return [data[: len(data) // 2], b"", data[len(data) // 2 :]]


WRITES = {
    "write": lambda link, data: os.write(link.fileno(), data),
    "writev": lambda link, data: os.writev(link.fileno(), halves(data)),
    "send": lambda link, data: link.send(data),
    "sendmsg": lambda link, data: link.sendmsg(halves(data)),
}
READS = {
    "recv": lambda link: link.recv(SIZE, socket.MSG_WAITALL),
    "recvfrom": lambda link: link.recvfrom(SIZE, socket.MSG_WAITALL)[0],
    "recvmsg": lambda link: link.recvmsg(SIZE, 0, socket.MSG_WAITALL)[0],
}


def interrupted_write(how, number):
    ours, theirs = socket.socketpair()
    data, writer = os.urandom(SIZE), threading.get_ident()

    def drain():
        await_true(lambda: queued(theirs))
        signal.pthread_kill(writer, number)
        return theirs.makefile("rb").read()

    with ThreadPoolExecutor(1) as pool:
        read = pool.submit(drain)
        written = WRITES[how](ours, data)
        ours.close()
        return written, read.result() == data[:written]


@pytest.mark.parametrize("how", WRITES)
def test_a_write_goes_on_after_a_tick(worker, how):
    assert worker.run(lambda: interrupted_write(how, signal.SIGURG)) == (SIZE, True)


def test_the_tasks_own_signal_still_ends_a_write(worker):
    def task():
        signal.signal(signal.SIGUSR2, lambda *_: None)
        (_, pipe), writer, done = os.pipe(), threading.get_ident(), threading.Event()

        def interrupt():
            await_true(lambda: queued(pipe))
            while not done.wait(0.01):
                signal.pthread_kill(writer, signal.SIGUSR2)

        (thread := threading.Thread(target=interrupt)).start()
        written = os.write(pipe, bytes(SIZE))
        done.set(), thread.join()
        return written

    assert 0 < worker.run(task) < SIZE


@pytest.mark.parametrize("how", READS)
def test_a_wait_for_all_goes_on_after_a_tick(worker, how):
    def task():
        ours, theirs = socket.socketpair()
        data, reader = os.urandom(SIZE), threading.get_ident()

        def feed():
            theirs.sendall(data[:MIB])
            await_true(lambda: not queued(ours))
            signal.pthread_kill(reader, signal.SIGURG)
            theirs.sendall(data[MIB:])

        threading.Thread(target=feed, daemon=True).start()
        return READS[how](ours) == data

    assert worker.run(task) is True


def test_a_long_read_of_a_pipe_waits_for_no_more(worker):
    def task():
        source, pipe = os.pipe()
        os.write(pipe, b"head")
        return os.readv(source, [bytearray(4), bytearray(SIZE)])

    assert worker.run(task) == 4


def test_a_copy_into_memory_is_whole(worker, tmp_path):
    (source := tmp_path / "source").write_bytes(bytes(SIZE))

    def task():
        with open(source, "rb") as file, open("/dev/shm", "rb", opener=nameless) as copy:
            return os.sendfile(copy.fileno(), file.fileno(), 0, SIZE)

    def nameless(folder, _):
        return os.open(folder, os.O_TMPFILE | os.O_RDWR)

    assert worker.run(task) == SIZE


@pytest.mark.parametrize("how", ["write", "writev"])
def test_an_append_in_memory_is_one_call(worker, how):
    def calls():
        with open("/proc/thread-self/io") as counts:
            return int(counts.read().split("syscw:")[1].split()[0])

    def task():
        flags, data = os.O_TMPFILE | os.O_RDWR | os.O_APPEND, bytes(SIZE)
        with open(os.open("/dev/shm", flags), "ab") as file:
            before = calls()
            return WRITES[how](file, data), calls() - before

    assert worker.run(task, grant=150 * MIB) == (SIZE, 1)


GROWS = f"""
import sys, select
select.select([0], [], [])
model = [b"x" * {MIB} for _ in range(100)]
print(len(sys.stdin.buffer.read()))
"""


def test_a_write_goes_on_after_the_guards_stop(worker):
    def task():
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "bufsize": 0}
        with subprocess.Popen([sys.executable, "-c", GROWS], env={}, **pipes) as program:
            program.stdin.write(bytes(SIZE))
            program.stdin.close()
            return int(program.stdout.read())

    assert worker.run(task) == SIZE


def test_so_does_that_of_a_program_with_no_gate(worker):
    def task():
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "env": {}}
        writes = [sys.executable, "-c", f"import os; os.write(1, bytes({SIZE}))"]
        with subprocess.Popen([sys.executable, "-c", GROWS], **pipes) as program:
            subprocess.run(writes, stdout=program.stdin, env={})
            program.stdin.close()
            return int(program.stdout.read())

    assert worker.run(task) == SIZE


@pytest.mark.xfail(raises=AssertionError, reason="journal/bugs/stopped-program-is-cut-short.md")
def test_and_that_of_such_a_program_to_its_own_child(worker):
    feeds = f"""
import os, subprocess, sys
with subprocess.Popen([sys.executable, "-c", {GROWS!r}], stdin=subprocess.PIPE) as child:
    os.write(child.stdin.fileno(), bytes({SIZE}))
"""
    words = [sys.executable, "-c", feeds]
    assert worker.run(lambda: int(subprocess.check_output(words, env={}))) == SIZE
