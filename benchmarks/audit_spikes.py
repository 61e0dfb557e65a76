"""Counts how many planted spikes over a node's cap the memory audit sees.

    python benchmarks/audit_spikes.py [MILLISECONDS ...]

The node is like a worker with several slots: forks that share a large heap. One of them passes the
cap by 16 MiB, stays there for the given time, and frees it. A spike of 0 ms plants nothing.
"""

from __future__ import annotations

import random
import subprocess
import sys
import time

from slackwater.bench.audit import Audit, memory_of, process_tree
from slackwater.config.limits import MIB

SPIKES = 50
NODE = """
import mmap, os, sys, time
shared = mmap.mmap(-1, 200 << 20, mmap.MAP_PRIVATE)
shared.madvise(mmap.MADV_NOHUGEPAGE)
for page in range(0, len(shared), 4096):
    shared[page] = 1
for _ in range(4):
    if os.fork():
        os.wait()
        sys.exit()
print(flush=True)
for line in sys.stdin:
    if seconds := float(line):
        spike = b"x" * (48 << 20)
        time.sleep(seconds)
        del spike
    print(flush=True)
"""


def seen(seconds: float) -> int:
    count, command = 0, [sys.executable, "-c", NODE]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as it:
        assert it.stdout
        it.stdout.readline()
        cap = memory_of(process_tree(it.pid)) + 32 * MIB
        for _ in range(SPIKES):
            with Audit([it.pid], cap) as audit:
                time.sleep(random.uniform(0.1, 0.6))
                print(seconds, file=it.stdin, flush=True)
                it.stdout.readline()
                count += audit.usage().nodes_over(cap)
    return count


if __name__ == "__main__":
    for milliseconds in map(int, sys.argv[1:] or (0, 30, 100)):
        print(f"{milliseconds} ms: {seen(milliseconds / 1000)} of {SPIKES} seen", flush=True)
