"""What ends a transfer in the kernel ends it in a task too, and nothing else does."""

import contextlib
import ctypes
import errno
import os
import signal
import socket
import struct
import subprocess
import sys
import threading

import pytest

from slackwater import Client, TaskMemoryError
from slackwater.config.limits import MIB

CAP = 256 * MIB
SENDER = f"""
import fcntl, socket, struct, sys, termios
link = socket.create_connection(("127.0.0.1", int(sys.argv[1])))
for _ in range(6000):
    link.sendall(bytes({MIB // 100}))
while fcntl.ioctl(link, termios.TIOCOUTQ, bytes(4)) != bytes(4):
    pass
link.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
link.close()
"""
# It takes the rest only once the writer has had its signal.
READER = f"""
import os, signal, sys
taken, process, thread = 0, os.getppid(), sys.argv[1]
def await_sleep():
    while "(sleeping)" not in open(f"/proc/{{process}}/task/{{thread}}/status").read():
        pass
if sys.argv[3] == "True":
    await_sleep(), os.kill(process, signal.SIGURG), await_sleep()
while taken < {60 * MIB}:
    taken += len(os.read(0, 4096))
await_sleep()
os.kill(process, signal.SIGUSR2)
os.read(int(sys.argv[2]), 1)
while os.read(0, 65536):
    pass
"""
RIVAL = """
import os, sys
file = os.open(sys.argv[1], os.O_WRONLY | os.O_APPEND | os.O_CREAT)
print(flush=True)
while not os.fstat(file).st_size:
    pass
os.write(file, b"line")
"""

pytestmark = pytest.mark.filterwarnings("ignore:a task was stopped")


@pytest.fixture(scope="module")
def small():
    with Client(n_workers=1, threads_per_worker=1, memory_limit=CAP, set_as_default=False) as own:
        yield own


def test_a_reset_is_no_clean_end(small):
    def download():
        with socket.create_server(("127.0.0.1", 0)) as server:
            command = [sys.executable, "-c", SENDER, str(server.getsockname()[1])]
            with subprocess.Popen(command), server.accept()[0] as link:
                try:
                    while link.recv(64 * MIB, socket.MSG_WAITALL):
                        pass
                except ConnectionResetError:
                    return "reset"
                return "complete"

    assert [small.submit(download, pure=False).result(60) for _ in range(3)] == ["reset"] * 3


@pytest.mark.parametrize("is_restarted", [False, True])
def test_the_tasks_own_signal_ends_a_long_send(small, is_restarted):
    """A tick restarts a call that has moved nothing yet."""

    def upload():
        (ours, theirs), (woken, wakes) = socket.socketpair(), os.pipe()
        os.set_blocking(wakes, False)
        with contextlib.suppress(BlockingIOError):
            while is_restarted:
                ours.send(bytes(4096), socket.MSG_DONTWAIT)
        usual = signal.signal(signal.SIGUSR2, lambda *_: None), signal.set_wakeup_fd(wakes)
        command = [sys.executable, "-c", READER, str(threading.get_native_id()), str(woken)]
        command.append(str(is_restarted))
        with subprocess.Popen(command, stdin=theirs, pass_fds=[woken]), ours, theirs:
            sent = ours.send(bytes(64 * MIB))
        signal.signal(signal.SIGUSR2, usual[0]), signal.set_wakeup_fd(usual[1])
        os.close(woken), os.close(wakes)
        return sent

    assert max(small.submit(upload, pure=False).result(60) for _ in range(3)) < 64 * MIB


@pytest.mark.parametrize("how", ["recv", "recvmsg"])
def test_a_paged_receive_with_a_timeout_is_not_interrupted(small, how):
    def receive():
        ours, theirs = socket.socketpair()
        ours.setsockopt(socket.SOL_SOCKET, socket.SO_RCVTIMEO, struct.pack("ll", 0, 200_000))
        libc, room, errors = ctypes.CDLL(None, use_errno=True), ctypes.create_string_buffer(9), []
        piece = ctypes.create_string_buffer(struct.pack("PN", ctypes.addressof(room), 9))
        fields = struct.pack("PIPNPNi", 0, 0, ctypes.addressof(piece), 1, 0, 0, 0)
        given = (room, 9) if how == "recv" else (ctypes.create_string_buffer(fields, 64),)
        with ours, theirs:
            for _ in range(3):
                kept = b"x" * CAP
                getattr(libc, how)(ours.fileno(), *given, 0)
                errors.append(ctypes.get_errno())
                del kept
        return errors

    assert small.submit(receive).result(120) == [errno.EAGAIN] * 3


def test_a_paged_datagram_is_whole_or_refused(small):
    def send():
        kept, (ours, theirs) = b"x" * CAP, socket.socketpair(type=socket.SOCK_DGRAM)
        with ours, theirs:
            try:
                return os.writev(ours.fileno(), [b"head", kept[: 2 * MIB]])
            except OSError:
                return None

    assert small.submit(send).result(120) in (None, 4 + 2 * MIB)


def test_a_long_append_to_an_unbuffered_stream_is_whole_or_fails(small, tmp_path):
    def append():
        libc = ctypes.CDLL(None)
        libc.fopen.restype = ctypes.c_void_p
        record, stream = b"x" * CAP, ctypes.c_void_p(libc.fopen(bytes(path), b"a"))
        libc.setbuf(stream, None)
        libc.fwrite(record, ctypes.c_size_t(1), ctypes.c_size_t(CAP), stream)
        libc.fclose(stream)

    path = tmp_path / "records"
    with subprocess.Popen([sys.executable, "-c", RIVAL, path], stdout=subprocess.PIPE) as rival:
        rival.stdout.readline()
        error = small.submit(append).exception(120)
        rival.kill()
    at = path.read_bytes().find(b"line")
    path.unlink()
    assert isinstance(error, TaskMemoryError | OSError) or at in (-1, CAP)
