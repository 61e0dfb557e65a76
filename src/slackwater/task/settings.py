"""Watches the settings that last from one task to the next, and can change its answer."""

from __future__ import annotations

import contextlib
import decimal
import os
import sys
from contextvars import copy_context
from operator import attrgetter
from typing import Any

from slackwater.task.options import DaskOptions, PandasOptions

_NUMPY_DEFAULTS = {"divide": "warn", "over": "warn", "under": "ignore", "invalid": "warn"}
_FIELDS = "prec", "rounding", "Emin", "Emax", "capitals", "clamp"
_fields = attrgetter(*_FIELDS)

_Values = dict[Any, Any]  # by the function that sets each, with its first arguments


class Settings:
    """A client that changes one gets processes of its own. Others still come for a result that
    can't be pickled, so its changes are taken back while they are here."""

    def __init__(self) -> None:
        self._options = PandasOptions(), DaskOptions()
        self._session = 0
        self._modules = 0  # how many there were as the task began
        self._changes: dict[int, _Values] = {}  # by session
        self._covered: _Values = {}  # by those of the present session
        self._seen = self._read()

    def serve(self, session: int) -> None:
        if self._changes and session != self._session:
            self._write(self._covered)
            changes = self._changes.get(session, {})
            self._covered = {setting: self._seen.get(setting) for setting in changes}
            self._write(changes)
        self._session, self._modules = session, len(sys.modules)

    @property
    def has_imported(self) -> bool:
        return len(sys.modules) != self._modules

    def before_ending(self) -> None:
        self.serve(next(iter(self._changes), 0))

    def after_set_up(self) -> None:
        """What that has changed holds for all."""
        for setting in self._former():
            for each in self._covered, *self._changes.values():
                each.pop(setting, None)

    def have_changed(self) -> bool:
        """After a task."""
        for setting, old in (former := self._former()).items():
            self._covered.setdefault(setting, old)
            self._changes.setdefault(self._session, {})[setting] = self._seen.get(setting)
        return bool(former)

    def _former(self) -> _Values:
        """The old values of those that have changed since the last look."""
        old, new = self._seen, self._read()
        if old == new:
            return {}
        self._seen = new
        return {each: old.get(each) for each in old | new if old.get(each) != new.get(each)}

    def _read(self) -> _Values:
        pandas, dask = self._options
        return {
            (_set_decimal_contexts,): _decimal_contexts(),
            (os.chdir,): _working_folder(),
            (_set_numpy_errors,): _numpy_errors(),
            **pandas.read(),
            **dask.read(),
        }

    def _write(self, values: _Values) -> None:
        for (write, *place), value in values.items():
            with contextlib.suppress(OSError):  # the folder is gone
                write(*place, value)
        self._seen = self._read()


def _decimal_contexts() -> object:
    """Not from `getcontext`, which would make a context before a task has set its defaults."""
    made = (each for each in copy_context().values() if type(each) is decimal.Context)
    contexts = decimal.DefaultContext, decimal.getcontext() if any(made) else decimal.DefaultContext
    return [(*_fields(each), each.traps.copy()) for each in contexts]


def _set_decimal_contexts(both: list[tuple[Any, ...]]) -> None:
    for context, values in zip((decimal.DefaultContext, decimal.getcontext()), both, strict=True):
        for name, value in zip((*_FIELDS, "traps"), values, strict=True):
            setattr(context, name, value)


def _working_folder() -> bytes:
    with contextlib.suppress(OSError):  # it is gone
        return os.getcwdb()
    return b""


def _numpy_errors() -> object:
    read = getattr(sys.modules.get("numpy"), "geterr", None)
    return read() if read else _NUMPY_DEFAULTS


def _set_numpy_errors(errors: dict[str, str]) -> None:
    sys.modules["numpy"].seterr(**errors)
