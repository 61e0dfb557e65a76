"""Watches the settings that last from one task to the next, and can change its answer."""

from __future__ import annotations

import contextlib
import decimal
import os
import sys
from contextvars import copy_context
from operator import attrgetter

from slackwater.task import worker
from slackwater.task.process.options import DaskOptions, PandasOptions

_NUMPY_DEFAULTS = {"divide": "warn", "over": "warn", "under": "ignore", "invalid": "warn"}
_fields = attrgetter("prec", "rounding", "Emin", "Emax", "capitals", "clamp")
_FOREIGN = (
    "it takes a result that can't be pickled, and in the process that keeps it, another client's "
    "task has changed a setting, such as an option of pandas. Make that result with this client"
)


class Settings:
    """Once a task has changed one, this process serves only that task's client."""

    def __init__(self) -> None:
        self._options = PandasOptions(), DaskOptions()
        self._session: int | None = None
        self._seen = self._read()

    def obstacle(self, session: int) -> str:
        """An actor's settings are its own, whoever calls it."""
        return "" if worker.has_actor or self._session in (None, session) else _FOREIGN

    def after_set_up(self) -> None:
        """What that has changed holds for all."""
        self._seen = self._read()

    def have_changed(self, session: int) -> bool:
        """After a task."""
        if worker.has_actor:
            return False
        before, self._seen = self._seen, self._read()
        if (have_changed := before != self._seen) and self._session is None:
            self._session = session
        return have_changed

    def _read(self) -> tuple[object, ...]:
        pandas, dask = self._options
        return _decimal_contexts(), _working_folder(), _numpy_errors(), pandas.read(), dask.read()


def _decimal_contexts() -> object:
    """Not from `getcontext`, which would make a context before a task has set its defaults."""
    made = (each for each in copy_context().values() if type(each) is decimal.Context)
    contexts = decimal.DefaultContext, decimal.getcontext() if any(made) else decimal.DefaultContext
    return [(*_fields(each), each.traps.copy()) for each in contexts]


def _working_folder() -> bytes:
    with contextlib.suppress(OSError):  # it is gone
        return os.getcwdb()
    return b""


def _numpy_errors() -> object:
    read = getattr(sys.modules.get("numpy"), "geterr", None)
    return read() if read else _NUMPY_DEFAULTS
