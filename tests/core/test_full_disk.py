"""A worker whose disk is full makes room without a search, which would keep it from heartbeats."""

import pytest

from slackwater.config.limits import GIB, KIB
from slackwater.core.worker.effects import DISK_FULL, Copy
from slackwater.core.worker.spilling import Spilling
from tests.core.node import CHECKSUM, Node

SIZE, UNWRITTEN, SPARE = 128 * KIB, 2_000, 100


def add(store, key, elsewhere=False, on_disk=False):
    copy = Copy(key, SIZE, CHECKSUM, offset=store.ledger.reserve_pages(SIZE), ready=True)
    copy.disk, copy.elsewhere = store.reserve_disk(SIZE) if on_disk else -1, elsewhere
    store.add(copy)
    return copy


@pytest.mark.parametrize("kind", ["on_disk", "elsewhere"])
def test_spare_copies_are_found_without_a_look_at_the_others(monkeypatch, kind):
    store = Node(memory_limit=GIB).store
    unwritten = [add(store, key) for key in range(1, UNWRITTEN)]
    unwritten[0].hot = True  # so it is chosen each time, as any is that has long lain unused
    spare = [add(store, UNWRITTEN + key, **{kind: True}) for key in range(SPARE)]
    store.disk.failed(DISK_FULL, store.now)
    looks, is_spare = [], Spilling._is_spare
    monkeypatch.setattr(Spilling, "_is_spare", lambda *call: looks.append(0) or is_spare(*call))
    assert not store.evict((SPARE + 1) * SIZE)
    assert all(copy.offset < 0 or copy.busy for copy in spare)
    assert all(copy.offset >= 0 and not copy.busy for copy in unwritten)
    assert len(looks) < 10 * SPARE
