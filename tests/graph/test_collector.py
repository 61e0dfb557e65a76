"""A pause that made many objects spares them the young collections, but not for ever."""

import gc
import weakref

from slackwater.system import collector


class Cycle:
    def __init__(self):
        self.itself = self


def test_what_large_pauses_leave_behind_is_collected(monkeypatch):
    monkeypatch.setattr(collector, "MANY_OBJECTS", 0)
    with collector.collector_paused():
        left = weakref.ref(Cycle())
    for _ in range(collector.COLLECTED_EVERY):
        with collector.collector_paused():
            made = [Cycle() for _ in range(100)]
    assert made and left() is None and gc.isenabled()


def test_frozen_objects_stay_frozen(monkeypatch):
    monkeypatch.setattr(collector, "MANY_OBJECTS", 0)
    gc.freeze()
    try:
        with collector.collector_paused():
            made = [Cycle() for _ in range(100)]
        assert made and gc.get_freeze_count() > collector.FROZEN_AT_START
    finally:
        gc.unfreeze()
