"""The versions that must agree across a cluster for pickles to mean the same everywhere."""

from __future__ import annotations

import os
import platform
import sys

_PACKAGES = frozenset({"slackwater", "dask", "cloudpickle", "numpy", "pandas", "pyarrow"})


def versions() -> dict[str, str]:
    # Folder names are read directly: importlib.metadata would cost every worker 2 MiB.
    found = {"python": platform.python_version()}
    for folder in filter(os.path.isdir, sys.path):
        for entry in os.listdir(folder):
            name, _, version = entry.removesuffix(".dist-info").partition("-")
            if name in _PACKAGES and entry.endswith(".dist-info"):
                found.setdefault(name, version)
    return found
