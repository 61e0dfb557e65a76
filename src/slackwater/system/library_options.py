"""Hands a script's library options to the tasks of the workers that it starts.

Dask's get them by running the script's top level again. Ours get those that are set as they start.
One may be set only for a block, so later values of those options go with each job's variables.
"""

from __future__ import annotations

import ast
import contextlib
import os
import pickle
import sys
import threading
import warnings
from collections.abc import Callable, Mapping
from functools import partial
from importlib.util import module_from_spec
from numbers import Real
from typing import Any, NamedTuple

from slackwater.system.imports import after_import, imported

_AT_START = "_SLACKWATER_LIBRARY_OPTIONS"
_REVISED = "_SLACKWATER_REVISED_OPTIONS"
_DECIMAL_FIELDS = "prec", "rounding", "Emin", "Emax", "capitals", "clamp"
_NUMPY_DEFAULTS = {
    "edgeitems": 3,
    "threshold": 1000,
    "floatmode": "maxprec",
    "precision": 8,
    "suppress": False,
    "linewidth": 75,
    "nanstr": "nan",
    "infstr": "inf",
    "sign": "-",
    "legacy": False,
}

_Options = dict[str, Any]

_at_start: dict[str, _Options] = {}  # in a task process, by library
_wanted: dict[str, _Options] = {}  # by its latest task


class Noted:
    """The options that this process has set so far."""

    def __init__(self, is_for_another_thread: bool) -> None:
        self._thread = None if is_for_another_thread else threading.current_thread()
        self._options: dict[str, _Options] = {}
        self._revised: dict[str, _Options] = {}
        for name, library in _LIBRARIES.items():
            if module := imported(name):
                usual = library.defaults(module)
                present = _plain({each: library.get(module, each) for each in usual})
                self._options[name] = _differing(present, usual)

    def for_workers(self) -> dict[str, str]:
        decimal = imported("decimal")
        return {_AT_START: _packed((self._options, decimal and _of_decimal(decimal)))}

    def for_job(self) -> dict[str, str]:
        """Those of them that have changed since, if any. NumPy's are each thread's own."""
        thread = self._thread
        is_followed = (
            thread is None or thread is threading.current_thread() or not thread.is_alive()
        )
        for name, noted in self._options.items():
            if noted and (name != "numpy" or is_followed):
                get = partial(_LIBRARIES[name].get, sys.modules[name])
                self._revised[name] = _differing(_plain({each: get(each) for each in noted}), noted)
        revised = {name: each for name, each in sorted(self._revised.copy().items()) if each}
        return {_REVISED: _packed(revised)} if revised else {}


def apply_on_import() -> None:
    options, of_decimal = _unpacked(os.environ.pop(_AT_START, "")) or ({}, None)
    for name in filter(options.get, options):
        _at_start[name] = _wanted[name] = options[name]
        after_import(name, partial(_set_wanted, name), needed_by=name)
    if of_decimal:
        after_import("decimal", partial(_set_decimal, of_decimal), needed_by="decimal")


def revise(variables: Mapping[str, str]) -> None:
    """For a job with these variables. What set-up or a task has changed meanwhile stays."""
    revised = _unpacked(variables.get(_REVISED, "")) or {}
    for name, first in _at_start.items():
        old, library = _wanted[name], _LIBRARIES[name]
        _wanted[name] = first | _differing(revised.get(name, {}), first)
        if (module := imported(name)) and (changes := _differing(_wanted[name], old)):
            present = _plain({each: library.get(module, each) for each in changes})
            untouched = present.keys() - _differing(present, old).keys()
            library.put(module, {each: changes[each] for each in untouched})


def _set_wanted(name: str, module: Any) -> None:
    _LIBRARIES[name].put(module, _wanted[name])


def _packed(value: object) -> str:
    return pickle.dumps(value).hex()


def _unpacked(text: str) -> Any:
    return pickle.loads(bytes.fromhex(text)) if text else None


def _differing(options: _Options, others: _Options) -> _Options:
    return {name: it for name, it in options.items() if name in others and it != others[name]}


def _plain(options: _Options) -> _Options:
    """Those that are numbers or literals, and so need no import to load."""
    plain = {}
    for name, value in options.items():
        with contextlib.suppress(ValueError, SyntaxError):
            if isinstance(value, Real) and not isinstance(value, int):  # inf, or one of NumPy's
                plain[name] = int(value) if hasattr(value, "__index__") else float(value)
            else:
                plain[name] = ast.literal_eval(repr(value))
    return plain


def _pandas_defaults(pandas: Any) -> _Options:
    options = pandas._config.config._registered_options.copy()
    del options["compute.use_numexpr"]  # see arithmetic.py
    return {name: each.defval for name, each in options.items()}


def _get_pandas(pandas: Any, name: str) -> Any:
    """`get_option` would warn of those that are deprecated."""
    branch, last = pandas._config.config._get_root(name)
    return branch[last]


def _set_pandas(pandas: Any, options: _Options) -> None:
    for name, value in options.items():
        with warnings.catch_warnings(action="ignore"):  # the script has been warned
            pandas.set_option(name, value)


def _xarray_defaults(xarray: Any) -> _Options:
    """It keeps no copy of them."""
    spec = xarray.core.options.__spec__
    spec.loader.exec_module(again := module_from_spec(spec))
    return dict(again.OPTIONS)


def _set_numpy(numpy: Any, options: _Options) -> None:
    numpy.set_printoptions(**options, formatter=numpy.get_printoptions()["formatter"])


def _of_decimal(decimal: Any) -> _Options:
    context = decimal.DefaultContext
    traps = {kind.__name__: is_set for kind, is_set in context.traps.items()}
    return {name: getattr(context, name) for name in _DECIMAL_FIELDS} | {"traps": traps}


def _set_decimal(options: _Options, decimal: Any) -> None:
    traps = {getattr(decimal, name): is_set for name, is_set in options["traps"].items()}
    for name, value in (options | {"traps": traps}).items():
        setattr(decimal.DefaultContext, name, value)


class _Library(NamedTuple):
    defaults: Callable[[Any], _Options]
    get: Callable[[Any, str], Any]
    put: Callable[[Any, _Options], object]


_LIBRARIES = {
    "pandas": _Library(_pandas_defaults, _get_pandas, _set_pandas),
    "xarray": _Library(
        _xarray_defaults,
        lambda xarray, name: xarray.get_options()[name],
        lambda xarray, options: xarray.set_options(**options),
    ),
    "numpy": _Library(
        lambda _: _NUMPY_DEFAULTS, lambda numpy, name: numpy.get_printoptions()[name], _set_numpy
    ),
}
