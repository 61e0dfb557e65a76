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


def test_an_input_sets_off_no_collection_but_later_garbage_does():
    usual, uncounted = gc.get_threshold(), collector.Uncounted()
    gc.collect()
    with uncounted:
        loaded = [Cycle() for _ in range(20 * usual[0])]
    assert gc.isenabled() and gc.get_threshold()[0] > 10 * usual[0]
    loaded += [Cycle() for _ in range(3 * usual[0])]
    assert gc.get_threshold() == usual  # which only a collection has restored
    uncounted.end()


def test_a_tasks_own_settings_of_the_collector_are_kept():
    usual, callbacks = gc.get_threshold(), gc.callbacks.copy()
    try:
        for before, during in (usual[0], None), (usual[0], 5), (0, None):
            gc.set_threshold(before)
            with (uncounted := collector.Uncounted()):
                loaded = [Cycle() for _ in range(100)]
            if during:
                gc.set_threshold(during)
            uncounted.end()
            assert loaded and gc.get_threshold()[0] == (during or before)
        gc.disable()
        with collector.Uncounted():
            pass
        assert not gc.isenabled() and gc.callbacks == callbacks
    finally:
        gc.set_threshold(*usual)
        gc.enable()
