"""What the worker reads from a task's page."""

import ctypes
from types import SimpleNamespace

from slackwater.config.limits import MIB
from slackwater.runtime.worker.gate import Gate, _native
from slackwater.system.build import NATIVE
from slackwater.system.gate_page import Page


def test_a_denied_task_loses_its_wide_margin_before_the_guard_looks_again():
    page = Page(largest=256 * MIB, surge=32 * MIB)
    needs = [_native().slackwater_private(ctypes.byref(page), denied) for denied in (False, True)]
    assert needs == [32 * MIB, 8 * MIB]


def test_a_paged_tasks_input_is_not_taken_for_the_source_of_a_native_module():
    page = Page(window=MIB)
    read = b"/data/events.parquet\0" + bytes(NATIVE.resolve() / "exchange/sums.c") + b"\0"
    page.read.text[: len(read)], page.read.size = read, len(read)
    assert Gate.paged(SimpleNamespace(_page=page)).source == "/data/events.parquet"
