import contextlib
import socket
import subprocess
import sys

from slackwater.bench.audit import Audit, memory_of
from slackwater.config.limits import MIB
from slackwater.deploy.scratch import scratch_folder

# Carries out each line that it is sent, and answers.
NODE = """
import mmap, os, subprocess, sys
MIB = 1 << 20
for line in sys.stdin:
    exec(line)
    print(flush=True)
"""


@contextlib.contextmanager
def node():
    command = [sys.executable, "-c", NODE]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as it:

        def do(line):
            print(line, file=it.stdin, flush=True)
            assert it.stdout.readline()

        do("pass")
        yield it.pid, do


def growth_mib(audit, pid):
    usage = audit.usage()
    return round((usage.peaks[pid] - usage.at_start[pid]) / (10 * MIB)) * 10


def test_memory_that_moves_while_it_is_read_counts_once(monkeypatch):
    # 100 in all move from a heap to the store, which each round reads 10 later.
    rounds = iter([[80, 30], [60, 50]])
    monkeypatch.setattr("slackwater.bench.audit._parts", lambda pids, exact: next(rounds))
    assert memory_of([1]) <= 100


def test_memory_is_anonymous_plus_shared_files_counted_once():
    with node() as (pid, do), Audit([pid]) as audit:
        do("heap = b'x' * 30 * MIB")
        assert growth_mib(audit, pid) == 30
        do("from slackwater.system.linux import memfd_create")
        do("file = memfd_create('store'); os.posix_fallocate(file, 0, 40 * MIB)")
        do("os.ftruncate(file, 900 * MIB); again = os.dup(file)")
        assert growth_mib(audit, pid) == 70
        do("mapped = mmap.mmap(file, 40 * MIB); mapped.find(b'x')")
        assert growth_mib(audit, pid) == 70
        do("del heap")
        assert growth_mib(audit, pid) == 70
        assert [audit.usage().nodes_over(cap * MIB) for cap in (60, 100)] == [1, 0]


def test_shared_memory_with_no_file_counts():
    with node() as (pid, do), Audit([pid]) as audit:
        do("mapped = mmap.mmap(-1, 30 * MIB); mapped.find(b'x')")
        assert growth_mib(audit, pid) == 30


def test_children_count_and_a_supervisor_can_be_left_out():
    child = "heap = b'x' * (50 << 20); print(flush=True); import sys; sys.stdin.read()"
    with node() as (pid, do), Audit([pid]) as whole, Audit([pid], count_roots=False) as children:
        do(f"child = subprocess.Popen([sys.executable, '-c', {child!r}], stdin=-1, stdout=-1)")
        do("child.stdout.readline(); heap = b'x' * 40 * MIB")
        assert whole.usage().peak > 90 * MIB
        assert 50 * MIB < children.usage().peak < 70 * MIB


def test_a_child_s_writes_count_once_after_it_exits():
    with scratch_folder() as folder, node() as (pid, do), Audit([pid]) as audit:
        write = f"head -c {20 * MIB} /dev/zero > {folder}/file; echo; read line"
        do(f"child = subprocess.Popen({write!r}, shell=True, stdin=-1, stdout=-1)")
        do("child.stdout.readline()")
        assert audit.usage().disk_written // MIB == 20
        do("child.communicate()")
        assert audit.usage().disk_written // MIB == 20


def test_nodes_can_join_and_die():
    with Audit([]) as audit:
        with node() as (pid, _):
            audit.watch([pid])
        assert audit.usage().peaks[pid] > MIB


def test_loopback_traffic_is_seen():
    with Audit([]) as audit, socket.create_server(("127.0.0.1", 0)) as server:
        with socket.create_connection(server.getsockname()) as sender, server.accept()[0] as peer:
            for _ in range(100):
                sender.sendall(bytes(10_000))
                peer.recv(10_000, socket.MSG_WAITALL)
        assert audit.usage().loopback >= 1_000_000
