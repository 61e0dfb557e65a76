"""What the worker reads from a task's page."""

import ctypes

from slackwater.config.limits import MIB
from slackwater.runtime.worker.gate import _native
from slackwater.system.gate_page import Page


def test_a_denied_task_loses_its_wide_margin_before_the_guard_looks_again():
    page = Page(largest=256 * MIB, surge=32 * MIB)
    needs = [_native().slackwater_private(ctypes.byref(page), denied) for denied in (False, True)]
    assert needs == [32 * MIB, 8 * MIB]
