"""Address space that is no block of malloc's is not charged as one."""

import ctypes

import pytest
from task.test_memory import compiled

from slackwater.config.limits import MIB

SIZE = 96 * MIB
# With no tick, the gate sees all that a call has done at once, as it may by chance.
SOURCE = r"""
#include <signal.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>

static void map_as_for_stacks(size_t size) {
    syscall(SYS_mmap, 0L, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0L);
}

void *fill(size_t size, size_t mapped_before, size_t mapped_after) {
    signal(SIGURG, SIG_IGN), prctl(PR_TASK_PERF_EVENTS_DISABLE);
    map_as_for_stacks(mapped_before);
    void *block = malloc(size);
    map_as_for_stacks(mapped_after);
    return memset(block, 1, size);
}
"""


@pytest.mark.parametrize("maps", [(SIZE, 0), (0, SIZE)], ids=["before", "after"])
def test_a_map_that_is_made_beside_a_block_is_not_charged(worker, tmp_path, maps):
    path = compiled(SOURCE, tmp_path)

    def task():
        ctypes.CDLL(path).fill(*map(ctypes.c_size_t, (SIZE, *maps)))
        return len(bytearray(16 * MIB))

    before, worker.most = worker.held, 400 * MIB
    assert worker.run(task) == 16 * MIB
    assert max(need.wanted for need in worker.waits) < before + SIZE + 32 * MIB


def test_nor_is_it_charged_up_to_the_credit_that_the_block_has_spent(worker, tmp_path):
    path = compiled(SOURCE, tmp_path)

    def task():
        library = ctypes.CDLL(path)
        ctypes.CDLL(None).slackwater_settle()  # which issues all the credit that there is
        library.fill(*map(ctypes.c_size_t, (SIZE, 8 * MIB, 0)))

    before = worker.held
    worker.run(task, grant=64 * MIB)
    assert abs(worker.waits[0].wanted - before - SIZE) < 4 * MIB
