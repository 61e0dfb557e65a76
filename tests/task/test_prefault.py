import mmap
from types import SimpleNamespace

import numpy as np
import pytest

from slackwater.config.limits import GIB, MIB
from slackwater.system import pages
from slackwater.system.pages import address_of
from slackwater.task.data import prefault

SIZE = 272 * MIB


@pytest.fixture
def block(monkeypatch):
    with mmap.mmap(-1, SIZE, mmap.MAP_PRIVATE) as memory:
        with memoryview(memory) as view:
            start = address_of(view)
        assert any(low <= start < high for low, high in prefault._large_blocks())
        monkeypatch.setattr(prefault, "_large_blocks", lambda: [(start, start + SIZE)])
        yield SimpleNamespace(
            memory=memory, was_helped=lambda: pages.is_present(start + 32 * MIB, SIZE - 48 * MIB)
        )


def look(untouched):
    prefaulter = prefault.Prefaulter(SimpleNamespace(untouched=lambda: untouched))
    prefaulter.in_task = True
    prefaulter.look()


def test_a_block_that_is_being_filled_gets_its_pages_and_keeps_its_bytes(block):
    block.memory[: 16 * MIB] = b"x" * 16 * MIB
    block.memory[100 * MIB + 5000] = 7
    look(SIZE)
    assert block.was_helped()
    assert np.count_nonzero(np.frombuffer(block.memory, np.uint8)) == 16 * MIB + 1


def test_a_sparse_block_stays_sparse(block):
    block.memory[0] = block.memory[SIZE - 1] = 1
    look(SIZE)
    assert not block.was_helped()


def test_nothing_is_touched_that_the_task_is_not_charged_for(block):
    block.memory[: 16 * MIB] = b"x" * 16 * MIB
    look(SIZE // 2)
    assert not block.was_helped()


def test_a_task_sees_no_thread_and_gets_its_answer(worker):
    def task():
        import threading

        return int(np.arange(40 * MIB).sum()), threading.active_count()

    worker.most = GIB
    assert worker.run(task, grant=600 * MIB) == (20 * MIB * (40 * MIB - 1), 1)
