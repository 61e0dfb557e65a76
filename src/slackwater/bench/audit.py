"""Measures nodes through /proc, from a process of its own, trusting nothing that they report.

A node is a process and its descendants. Its memory is their anonymous memory plus their
shared-memory files, and what is cached of the files that tasks are paged to. Memory is sampled, so
a spike shorter than the interval can be missed.

No sample is skipped while a node could be over its cap. Pages that move between two reads, as from
a task's heap to the store, count twice, so a node that seems over is stopped and read again.
"""

from __future__ import annotations

import contextlib
import ctypes
import os
import select
import signal
import subprocess
import sys
import time
from collections.abc import Iterable, Iterator, Sequence
from pathlib import Path
from typing import Self

import msgspec

from slackwater.config.limits import KIB
from slackwater.system.linux import libc

INTERVAL_SECONDS = 0.05
# Walking a node's page tables slows it. This share of the time is spent on one that is surely under
# its cap, to find its peak.
EXACT_SHARE = 0.1
STOP_SECONDS = 0.1  # for a process to stop; one that takes longer is in a system call, as for I/O
_IO_FIELDS = {"write_bytes": "disk_written", "read_bytes": "disk_read", "rchar": "read_by_calls"}
_SHARED_MEMORY_PREFIXES = ("/memfd:", "/dev/shm/")
_PAGING_FILE, _SYS_CACHESTAT = "/slackwater-pages-", 451


class Usage(msgspec.Struct):
    """Bytes, since the audit began. Nodes are named by their first process's id."""

    at_start: dict[int, int] = {}  # each node's memory when first seen
    peaks: dict[int, int] = {}
    excesses: dict[int, str] = {}  # what each node that passed its cap held at its peak
    disk_written: int = 0  # to files, whether or not it has reached the device
    disk_read: int = 0  # from the device, so not what the page cache served
    read_by_calls: int = 0  # from anywhere, by read(2) and its kin but not recv(2)
    loopback: int = 0  # sent by anything in this network namespace

    @property
    def peak(self) -> int:
        return max(self.peaks.values(), default=0)

    def nodes_over(self, cap: int) -> int:
        return sum(peak > cap for peak in self.peaks.values())


class Audit:
    """Watches the nodes that start at `pids` until it is closed.

    `cap` is the most that each may hold. With none, every new peak is read with the node stopped.
    With `count_roots=False` those processes are supervisors, and their own memory is left out.
    """

    def __init__(self, pids: Iterable[int], cap: int = 0, *, count_roots: bool = True) -> None:
        self._sampler = subprocess.Popen(
            [sys.executable, "-m", __name__, str(int(count_roots))],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            start_new_session=True,  # out of Ctrl-C's way: it ends when its input does
        )
        self.watch(pids, cap)

    def watch(self, pids: Iterable[int], cap: int = 0) -> Usage:
        """Adds nodes, such as restarted ones, and returns once they have been sampled."""
        assert self._sampler.stdin and self._sampler.stdout
        self._sampler.stdin.write(msgspec.json.encode(dict.fromkeys(pids, cap)) + b"\n")
        self._sampler.stdin.flush()
        return msgspec.json.decode(self._sampler.stdout.readline(), type=Usage)

    def usage(self) -> Usage:
        return self.watch([])

    def close(self) -> None:
        if self._sampler.returncode is None:
            self._sampler.communicate()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()


def process_tree(root: int) -> list[int]:
    """A process and its descendants, parents first."""
    tree = [root]
    for pid in tree:
        with contextlib.suppress(OSError):
            for thread in os.listdir(f"/proc/{pid}/task"):
                tree += map(int, _read(f"/proc/{pid}/task/{thread}/children").split())
    return tree


def is_in_parents_memory(pid: int) -> bool:
    """As a program is between vfork and exec, when /proc shows all that memory as its own too.

    Only then are all their sizes the same, since a true fork starts without the pages of files.
    """
    parent = _read(f"/proc/{pid}/stat").rpartition(") ")[2].split()[1:2]
    return bool(parent) and _read(f"/proc/{pid}/statm") == _read(f"/proc/{parent[0]}/statm")


def memory_of(pids: Sequence[int], exact: bool = True) -> int:
    """What these processes hold that the kernel can't reclaim. A shared file counts once.

    So does a page that forks share, but only if `exact`, which is slower.
    """
    anonymous = most_mapped = 0
    files: dict[tuple[int, int], int] = {}
    for pid in pids:
        if exact and pid != pids[0] and is_in_parents_memory(pid):
            continue
        status = read_counters(f"/proc/{pid}/status", "RssAnon", "RssShmem")
        if exact:
            anonymous += read_counters(f"/proc/{pid}/smaps_rollup", "Pss_Anon")["Pss_Anon"] * KIB
        else:
            anonymous += status["RssAnon"] * KIB
        most_mapped = max(most_mapped, status["RssShmem"] * KIB)
        files |= _open_shared_files(pid)
    # Shared memory can also be mapped with no open file.
    return anonymous + max(most_mapped, sum(files.values()))


def _describe(pid: int) -> str:
    kibs = read_counters(f"/proc/{pid}/smaps_rollup", "Pss_Anon")
    kibs |= read_counters(f"/proc/{pid}/status", "RssAnon", "RssShmem")
    kibs["shared files"] = sum(_open_shared_files(pid).values()) // KIB
    return f"{pid} {_read(f'/proc/{pid}/comm').strip()} {kibs} KiB"


@contextlib.contextmanager
def _stopped(root: int) -> Iterator[list[int]]:
    """Gives a node's processes while none runs. One that someone else had stopped stays so."""
    seen: list[int] = []
    with contextlib.ExitStack() as stack:
        while new := [pid for pid in process_tree(root) if pid not in seen]:
            seen += new
            for pid in filter(_is_running, new):  # oldest first, as those stop and wake the others
                _signal(pid, signal.SIGSTOP)
                stack.callback(_signal, pid, signal.SIGCONT)
            deadline = time.monotonic() + STOP_SECONDS
            while any(map(_is_running, new)) and time.monotonic() < deadline:
                time.sleep(0.0005)
        yield seen


def _is_running(pid: int) -> bool:
    return _state(pid) in ("R", "S", "D")


def _state(pid: int) -> str:
    return _read(f"/proc/{pid}/stat").rpartition(") ")[2][:1]


def _signal(pid: int, number: signal.Signals) -> None:
    with contextlib.suppress(ProcessLookupError):
        os.kill(pid, number)


def loopback_bytes() -> int:
    counters = _read("/proc/net/dev").partition(" lo:")[2].split()
    return int(counters[0])


def _read(path: str) -> str:
    """Empty if the process has gone."""
    try:
        return Path(path).read_text(errors="replace")
    except OSError:
        return ""


def read_counters(path: str, *names: str) -> dict[str, int]:
    found = dict.fromkeys(names, 0)
    for line in _read(path).splitlines():
        name, _, value = line.partition(":")
        if name in found:
            found[name] = int(value.split()[0])
    return found


def _open_shared_files(pid: int) -> dict[tuple[int, int], int]:
    files = {}
    with contextlib.suppress(OSError):
        for descriptor in os.listdir(f"/proc/{pid}/fd"):
            path = f"/proc/{pid}/fd/{descriptor}"
            with contextlib.suppress(OSError):
                if (target := os.readlink(path)).startswith(_SHARED_MEMORY_PREFIXES):
                    status = os.stat(path)
                    files[status.st_dev, status.st_ino] = 512 * status.st_blocks
                elif _PAGING_FILE in target:
                    status = os.stat(path)
                    files[status.st_dev, status.st_ino] = _cached(path)
    return files


def _cached(path: str) -> int:
    """What the kernel has of a file in memory. It says so from Linux 6.5, and this is 0 before."""
    whole, pages = (ctypes.c_uint64 * 2)(), (ctypes.c_uint64 * 5)()
    with open(path, "rb", buffering=0) as file:
        libc.syscall(_SYS_CACHESTAT, file.fileno(), whole, pages, 0)
    return int(pages[0]) * os.sysconf("SC_PAGESIZE")


class _Sampler:
    def __init__(self, count_roots: bool) -> None:
        self.count_roots = count_roots
        self.usage = Usage()
        self.loopback_at_start = loopback_bytes()
        self.caps: dict[int, int] = {}
        self.rested: dict[int, float] = {}  # when each node's peak may next be looked for
        self.last_counts: dict[tuple[int, str], int] = {}

    def measure(self, root: int, tree: list[int], asked: bool) -> None:
        first = 0 if self.count_roots else 1
        peak, cap = self.usage.peaks.get(root, -1), self.caps[root]
        at_most = memory_of(tree[first:], exact=False)
        is_rested = asked or time.monotonic() >= self.rested.get(root, 0)
        if at_most <= peak or (at_most <= cap and not is_rested):
            return
        started = time.thread_time()
        memory = memory_of(tree[first:])
        self.rested[root] = time.monotonic() + (time.thread_time() - started) / EXACT_SHARE
        if memory > max(cap, peak):
            with _stopped(root) as still:
                memory = memory_of(still[first:])
                if cap and memory > max(cap, peak):
                    self.usage.excesses[root] = "; ".join(map(_describe, still[first:]))
        self.usage.at_start.setdefault(root, memory)
        self.usage.peaks[root] = max(memory, peak)

    def sample(self, root: int, asked: bool) -> None:
        usage, tree = self.usage, process_tree(root)
        self.measure(root, tree, asked)

        # A parent inherits the counters of children that it reaps, so the living have them all.
        counters = [read_counters(f"/proc/{pid}/io", *_IO_FIELDS) for pid in tree]
        for counter, field in _IO_FIELDS.items():
            count = sum(each[counter] for each in counters)
            growth = max(0, count - self.last_counts.setdefault((root, counter), count))
            self.last_counts[root, counter] += growth
            setattr(usage, field, getattr(usage, field) + growth)
        if not _state(root):  # its id may soon be a stranger's, which must not be read or stopped
            del self.caps[root]

    def serve(self) -> None:
        """Answers each line of new nodes' caps with the usage so far, until the input ends."""
        while True:
            asked = select.select([sys.stdin], [], [], INTERVAL_SECONDS)[0]
            if not (line := sys.stdin.readline() if asked else "{}"):
                return
            self.caps |= msgspec.json.decode(line, type=dict[int, int])
            for root in list(self.caps):
                self.sample(root, bool(asked))
            if asked:
                self.usage.loopback = loopback_bytes() - self.loopback_at_start
                print(msgspec.json.encode(self.usage).decode(), flush=True)


if __name__ == "__main__":
    _Sampler(count_roots=sys.argv[1] == "1").serve()
