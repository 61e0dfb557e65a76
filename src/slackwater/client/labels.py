"""The scheduler knows a lock, event, variable or queue by its kind and its name as text."""

from __future__ import annotations

from collections.abc import Hashable
from numbers import Integral, Real

import numpy as np


def label_of(kind: str, name: Hashable) -> str:
    return f"{kind} {_text(name)}"


def _text(name: object) -> str:
    """The `repr` of the plainest value that is equal to it, so that equal names are one."""
    if isinstance(name, str):
        return str.__repr__(name)
    if isinstance(name, bytes):
        return bytes.__repr__(name)
    if isinstance(name, Integral | np.bool_):
        return repr(int(name))
    if isinstance(name, Real) and float(name) == name:
        return repr(int(float(name)) if float(name).is_integer() else float(name))
    if isinstance(name, tuple):
        return f"({', '.join(map(_text, name))}{',' * (len(name) == 1)})"
    if isinstance(name, frozenset) and name:
        return f"frozenset({{{', '.join(sorted(map(_text, name)))}}})"
    return repr(name)
