"""Reads the settings that last from one task to the next, and can change its answer."""

from __future__ import annotations

import contextlib
import decimal
import os
import sys
from contextvars import copy_context
from operator import attrgetter

_NUMPY_DEFAULTS = {"divide": "warn", "over": "warn", "under": "ignore", "invalid": "warn"}
_fields = attrgetter("prec", "rounding", "Emin", "Emax", "capitals", "clamp")


def lasting_settings() -> object:
    return _decimal_contexts(), _working_folder(), _numpy_errors()


def _decimal_contexts() -> object:
    """Not from `getcontext`, which would make a context before a task has set its defaults."""
    contexts = decimal.DefaultContext, *copy_context().values()
    return {
        (*_fields(each), *each.traps.copy().values())
        for each in contexts
        if type(each) is decimal.Context
    }


def _working_folder() -> bytes:
    with contextlib.suppress(OSError):  # it is gone
        return os.getcwdb()
    return b""


def _numpy_errors() -> object:
    read = getattr(sys.modules.get("numpy"), "geterr", None)
    return read() if read else _NUMPY_DEFAULTS
