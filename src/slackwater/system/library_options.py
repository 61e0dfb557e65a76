"""Hands a script's library options to the tasks of the workers that it starts.

Dask's get them by running the script's top level again.
"""

from __future__ import annotations

import ast
import contextlib
import os
import sys
import warnings
from collections.abc import Callable
from functools import partial
from typing import Any

from slackwater.system.imports import after_import

_VARIABLE = "_SLACKWATER_LIBRARY_OPTIONS"
DECIMAL_FIELDS = "prec", "rounding", "Emin", "Emax", "capitals", "clamp"

_Options = dict[str, Any]


def as_variables() -> dict[str, str]:
    imported = (name for name in _LIBRARIES if sys.modules.get(name))
    found = {name: _literals(_LIBRARIES[name][0](sys.modules[name])) for name in imported}
    return {_VARIABLE: ascii(found)}


def apply_on_import() -> None:
    for name, options in ast.literal_eval(os.environ.pop(_VARIABLE, "{}")).items():
        after_import(name, partial(_LIBRARIES[name][1], options), needed_by=name)


def _literals(options: _Options) -> _Options:
    plain = {}
    for name, value in options.items():
        with contextlib.suppress(ValueError, SyntaxError):
            plain[name] = ast.literal_eval(repr(value))
    return plain


def _of_pandas(pandas: Any) -> _Options:
    config, options = pandas._config.config, {}
    for name, option in config._registered_options.items():
        branch, last = config._get_root(name)
        if branch[last] is not option.defval and name != "compute.use_numexpr":  # see arithmetic.py
            options[name] = branch[last]
    return options


def _set_pandas(options: _Options, pandas: Any) -> None:
    for name, value in options.items():
        with warnings.catch_warnings(action="ignore"):  # the script has been warned
            pandas.set_option(name, value)


def _set_xarray(options: _Options, xarray: Any) -> None:
    usual = xarray.get_options()
    xarray.set_options(**{name: it for name, it in options.items() if it != usual[name]})


def _set_numpy(options: _Options, numpy: Any) -> None:
    usual = numpy.get_printoptions()
    numpy.set_printoptions(**{name: it for name, it in options.items() if it != usual[name]})


def _of_decimal(decimal: Any) -> _Options:
    context = decimal.DefaultContext
    traps = {kind.__name__: is_set for kind, is_set in context.traps.items()}
    return {name: getattr(context, name) for name in DECIMAL_FIELDS} | {"traps": traps}


def _set_decimal(options: _Options, decimal: Any) -> None:
    traps = {getattr(decimal, name): is_set for name, is_set in options["traps"].items()}
    for name, value in (options | {"traps": traps}).items():
        setattr(decimal.DefaultContext, name, value)


_LIBRARIES: dict[str, tuple[Callable[[Any], _Options], Callable[[_Options, Any], None]]] = {
    "pandas": (_of_pandas, _set_pandas),
    "xarray": (lambda xarray: dict(xarray.get_options()), _set_xarray),
    "numpy": (lambda numpy: numpy.get_printoptions(), _set_numpy),
    "decimal": (_of_decimal, _set_decimal),
}
