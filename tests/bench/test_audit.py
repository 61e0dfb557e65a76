import contextlib
import os
import signal
import socket
import subprocess
import sys
from pathlib import Path

import pytest

from slackwater.bench.audit import Audit, _Sampler, memory_of, process_tree
from slackwater.config.limits import MIB
from slackwater.deploy.scratch import scratch_folder
from tests.cluster.rig import eventually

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


def is_stopped(pid):
    return Path(f"/proc/{pid}/stat").read_text().rpartition(") ")[2][0] == "T"


@contextlib.contextmanager
def forked_node():
    """Its two processes share 60 MiB, so a quick count always has it over its cap."""
    with node() as (pid, do):
        do("heap = bytearray(b'x') * 60 * MIB")
        do("os.fork() or os.read(os.pipe()[0], 1)")
        (child,) = process_tree(pid)[1:]
        sampler = _Sampler(count_roots=True)
        sampler.caps[pid] = memory_of([pid, child]) + 20 * MIB
        try:
            yield pid, child, do, sampler
        finally:
            os.kill(child, signal.SIGKILL)


@pytest.mark.parametrize("spike", ["more = b'x' * 30 * MIB", "heap[::4096] = bytes(60 * 256)"])
def test_no_sample_is_skipped_while_a_node_could_be_over_its_cap(spike, monkeypatch):
    monkeypatch.setattr("slackwater.bench.audit.EXACT_SHARE", 1e-9)  # it would rest for ever
    with forked_node() as (pid, _, do, sampler):
        sampler.sample(pid, asked=False)
        assert not sampler.usage.nodes_over(sampler.caps[pid])
        do(spike)
        sampler.sample(pid, asked=False)
        assert sampler.usage.nodes_over(sampler.caps[pid])
        assert str(pid) in sampler.usage.excesses[pid]


def test_a_node_that_only_seems_over_its_cap_is_read_while_stopped(monkeypatch):
    def counts_twice_while_running(pids, exact=True):
        return memory_of(pids, exact) * (1 if all(map(is_stopped, pids)) else 2)

    monkeypatch.setattr("slackwater.bench.audit.memory_of", counts_twice_while_running)
    monkeypatch.setattr("slackwater.bench.audit.STOP_SECONDS", 60)
    with forked_node() as (pid, child, do, sampler):
        os.kill(child, signal.SIGSTOP)
        eventually(lambda: is_stopped(child))
        sampler.sample(pid, asked=False)
        assert 60 * MIB < sampler.usage.peak < sampler.caps[pid]
        do("pass")
        assert is_stopped(child)  # as it was found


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


def test_a_dead_node_s_id_is_no_longer_watched():
    sampler = _Sampler(count_roots=True)
    with node() as (pid, _):
        sampler.caps[pid] = 100 * MIB
    sampler.sample(pid, asked=False)
    assert not sampler.caps


def test_loopback_traffic_is_seen():
    with Audit([]) as audit, socket.create_server(("127.0.0.1", 0)) as server:
        with socket.create_connection(server.getsockname()) as sender, server.accept()[0] as peer:
            for _ in range(100):
                sender.sendall(bytes(10_000))
                peer.recv(10_000, socket.MSG_WAITALL)
        assert audit.usage().loopback >= 1_000_000


def test_a_program_that_is_being_started_does_not_count_its_parents_memory_again(tmp_path):
    os.mkfifo(hold := str(tmp_path / "hold"))
    waits = f"[(os.POSIX_SPAWN_OPEN, 0, {hold!r}, os.O_RDONLY, 0)]"
    spawn = f"os.posix_spawn('/bin/true', ['true'], {{}}, file_actions={waits})"
    with node() as (pid, do):
        do("heap = bytearray(b'x') * 60 * MIB")
        alone = memory_of([pid])
        do(f"print(flush=True); {spawn}; os._exit(0)")
        try:
            (child,) = eventually(lambda: process_tree(pid)[1:])
            eventually(lambda: ") S " in Path(f"/proc/{child}/stat").read_text())
            assert memory_of([pid, child]) == pytest.approx(alone, abs=10 * MIB)
        finally:
            os.close(os.open(hold, os.O_WRONLY))
