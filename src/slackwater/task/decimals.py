"""Reads the settings of decimal arithmetic, which last from one task to the next."""

from __future__ import annotations

import decimal
from contextvars import copy_context
from operator import attrgetter

_fields = attrgetter("prec", "rounding", "Emin", "Emax", "capitals", "clamp")


def decimal_settings() -> object:
    """Not from `getcontext`, which would make a context before a task has set its defaults."""
    contexts = decimal.DefaultContext, *copy_context().values()
    return {
        (*_fields(each), *each.traps.copy().values())
        for each in contexts
        if type(each) is decimal.Context
    }
