"""Code that is pickled by value names its Python, since another would misread it and crash.

Pickles outlive a Python in the state folder and in spill files.
"""

from __future__ import annotations

import sys
from types import CodeType
from typing import Any

PYTHON = "{}.{}".format(*sys.version_info)


def reduce(code: CodeType) -> Any:
    import cloudpickle

    _, parts = cloudpickle.Pickler.dispatch_table[CodeType](code)
    return rebuild, (PYTHON, *parts)


def rebuild(python: str, *parts: Any) -> CodeType:
    if python != PYTHON:
        raise RuntimeError(
            f"this code was pickled by Python {python}, and Python {PYTHON} can't run it: "
            "submit, register or set it again"
        )
    return CodeType(*parts)
