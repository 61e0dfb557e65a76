"""Compares two ways to make a process wait for memory: the preloaded gate, and a seccomp filter.

    python benchmarks/seccomp_gate.py        (x86_64 only)

Each job runs with no gate, and behind each gate with room for all of it. Then it runs with room
for only LIMIT, which nobody raises, and what it came to hold is measured from outside.
"""

import ctypes
import fcntl
import mmap
import os
import select
import socket
import statistics
import struct
import subprocess
import sys
import time

from slackwater.runtime.gate import Gate
from slackwater.runtime.measures import anonymous_memory, process_tree, shared_memory
from slackwater.system.linux import checked, libc, memfd_create
from slackwater.task.environment import task_environment

MIB = 1 << 20
LIMIT, PLENTY = 200 * MIB, 1 << 40
MMAP, MPROTECT, BRK, MREMAP, SECCOMP = 9, 10, 12, 25, 317
RECEIVE, SEND, CONTINUE = 0xC0502100, 0xC0182101, 1


def small_objects():
    return len({number: str(number) for number in range(4_000_000)})


def arrays():
    import numpy as np

    return sum([np.ones(6_000_000) * n for n in range(8)] and (np.ones(99_999) for _ in range(9)))


def frames():
    import numpy as np
    import pandas as pd

    keys = np.random.default_rng(0).integers(0, 10**6, 4_000_000)
    return pd.DataFrame({"key": keys.astype(str), "value": keys}).groupby("key").sum()


def polars():
    import polars as pl

    return pl.select(pl.int_range(20_000_000).cast(pl.String).alias("a")).sort("a")


def reserve():
    block = mmap.mmap(-1, 16 << 30, mmap.MAP_PRIVATE)
    for at in range(0, 500 * MIB, 4096):
        block[at] = 1


def copies_of_a_fork():
    block = bytearray(b"1") * (150 * MIB)
    if not (child := os.fork()):
        block[::4096] = bytes(len(block) // 4096)
        time.sleep(0.1)
        os._exit(0)
    os.waitpid(child, 0)


def file_in_memory():
    file = memfd_create("data")
    for _ in range(500):
        os.write(file, bytes(MIB))


JOBS = {f.__name__: f for f in (small_objects, arrays, frames, polars, reserve)}
JOBS |= {f.__name__: f for f in (copies_of_a_fork, file_in_memory)}


def install_filter():
    """Holds brk, mremap, and each mmap or mprotect that makes memory writable."""
    load, jump_if, jump_if_set, finish = 0x20, 0x15, 0x45, 0x06
    program = [
        (load, 0, 0, 0),
        (jump_if, 5, 0, BRK),
        (jump_if, 4, 0, MREMAP),
        (jump_if, 1, 0, MMAP),
        (jump_if, 0, 3, MPROTECT),
        (load, 0, 0, 32),
        (jump_if_set, 0, 1, mmap.PROT_WRITE),
        (finish, 0, 0, 0x7FC00000),
        (finish, 0, 0, 0x7FFF0000),
    ]
    code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *each) for each in program))
    checked(libc.prctl(38, *map(ctypes.c_ulong, (1, 0, 0, 0))))  # no new privileges
    return checked(
        libc.syscall(SECCOMP, 1, 8, struct.pack("HP", len(program), ctypes.addressof(code)))
    )


def child(way, job, link):
    link = socket.socket(fileno=int(link))
    if way == "seccomp":
        socket.send_fds(link, [b"x"], [install_filter()])
    started = time.perf_counter()
    JOBS[job]()
    link.send(struct.pack("d", time.perf_counter() - started))
    time.sleep(0.05)
    os._exit(0)


def held_by(pid):
    pids, total = list(process_tree(pid)), 0
    for each in pids:
        try:
            with open(f"/proc/{each}/smaps_rollup") as file:
                total += int(file.read().split("Pss_Anon:")[1].split()[0]) << 10
        except (OSError, IndexError):
            pass
    return total + shared_memory(pids, in_maps=False)


def answer(listener, limit):
    """Lets a held call go on if it fits. A map of more than the limit can only be a reserve."""
    call = bytearray(80)
    try:
        fcntl.ioctl(listener, RECEIVE, call)
        name, pid, _, number, _, _, *arguments = struct.unpack("QIIiIQ6Q", call)
        size = {BRK: 0, MREMAP: arguments[2] - arguments[1]}.get(number, arguments[1])
        if anonymous_memory(pid) + (size if size < limit else 0) <= limit:
            fcntl.ioctl(listener, SEND, struct.pack("QqiI", name, 0, 0, CONTINUE))
    except OSError:  # the caller has ended
        pass


def run(way, job, limit):
    """Seconds, the calls that were held, and the most that the job held."""
    ours, theirs = socket.socketpair()
    gate, environment = Gate(PLENTY, limit, memfd_create("arena")), task_environment(os.environ, 0)
    if way == "preloaded":
        environment["SLACKWATER_GATE"] = gate.path
    else:
        del environment["LD_PRELOAD"]
    command = [sys.executable, __file__, way, job, str(theirs.fileno())]
    process = subprocess.Popen(
        command, env=environment, pass_fds=[theirs.fileno()], process_group=0
    )
    watched = [ours, *(socket.recv_fds(ours, 1, 1)[1] if way == "seccomp" else ())]
    calls = peak = looked = 0
    deadline = time.monotonic() + (60 if limit == PLENTY else 4)
    while ours not in (ready := select.select(watched, [], [], 0.01)[0]):
        if ready:
            answer(ready[0], limit)
            calls += 1
        if limit != PLENTY and time.monotonic() > looked + 0.02:
            peak, looked = max(peak, held_by(process.pid)), time.monotonic()
        if time.monotonic() > deadline:
            break
    seconds = struct.unpack("d", ours.recv(8))[0] if ours in ready else None
    peak = max(peak, held_by(process.pid))
    os.killpg(process.pid, 9)
    process.wait()
    return seconds, calls, peak


def main():
    for job in JOBS:
        ways = {way: [] for way in ("none", "preloaded", "seccomp")}
        for _ in range(3):
            for way, runs in ways.items():
                runs.append(run(way, job, PLENTY))
        times = [
            f"{way} {statistics.median(r[0] for r in runs):.2f} s" for way, runs in ways.items()
        ]
        peaks = [f"{way} {run(way, job, LIMIT)[2] // MIB} MiB" for way in ("preloaded", "seccomp")]
        print(job, *times, f"{ways['seccomp'][0][1]} held calls", *peaks, sep=" | ", flush=True)


if __name__ == "__main__":
    child(*sys.argv[1:]) if sys.argv[1:] else main()
