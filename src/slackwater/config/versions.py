"""The versions that say whether pickles mean the same here as elsewhere."""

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
            stem, kind = os.path.splitext(entry)
            name, version, *_ = f"{stem}-".split("-")
            if name in _PACKAGES and version and kind in (".dist-info", ".egg-info"):
                found.setdefault(name, version)
    return found
