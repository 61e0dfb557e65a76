"""Runs code in a fork that is ended with it."""

from __future__ import annotations

import contextlib
import os
import warnings
from collections.abc import Callable


def in_fork(action: Callable[[], object]) -> bool:
    """Whether it returned."""
    reading, writing = os.pipe()
    with open(reading, "rb", buffering=0) as verdict:
        try:
            with warnings.catch_warnings(action="ignore"):  # of threads, which it does without
                child = os.fork()
            if not child:
                try:
                    action()
                    os.write(writing, b"1")
                finally:
                    os._exit(0)
        finally:
            os.close(writing)
        with contextlib.suppress(ChildProcessError):  # user code ignores SIGCHLD, or reaps
            os.waitpid(child, 0)
        os.set_blocking(reading, False)
        return bool(verdict.read(1))
