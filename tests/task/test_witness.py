"""The thread that samples a running task's stack."""

import gc
import sys
import threading

import pytest

from slackwater.task.process.witness import Witness


@pytest.mark.skipif(sys.version_info >= (3, 12), reason="an allocation no longer collects")
def test_no_collection_begins_half_way_up_another_threads_stack():
    """Its finalisers could let that thread return from the frame that is being fetched."""
    deep, over, midway = threading.Event(), threading.Event(), []

    def descend(levels):
        if levels:
            return descend(levels - 1)
        deep.set()
        return over.wait()

    def collecting(*_):
        caller = sys._getframe(1)
        if caller.f_code is Witness._stack.__code__ and caller.f_locals.get("frame"):
            midway.append(caller.f_lineno)

    (task := threading.Thread(target=descend, args=[300])).start()
    witness = Witness(link=None)
    witness._thread = task.ident
    thresholds, was_collecting = gc.get_threshold(), gc.isenabled()
    gc.callbacks.append(collecting)
    try:
        deep.wait()
        gc.enable()
        gc.set_threshold(100)
        witness._stack()
    finally:
        gc.callbacks.remove(collecting)
        gc.set_threshold(*thresholds)
        if not was_collecting:
            gc.disable()
        over.set()
        task.join()
    assert not midway
