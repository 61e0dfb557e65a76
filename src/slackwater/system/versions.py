"""The versions of files and modules, as both a client and a task process work them out."""

from __future__ import annotations

import os
import sys
from collections.abc import Iterable, Iterator, Mapping
from contextlib import suppress

from xxhash import xxh3_64_intdigest

CODE = ".py", ".so", ".pyd"
_LIBRARIES = (
    os.path.dirname(os.__file__) + os.sep,
    os.path.dirname(os.path.dirname(__file__)) + os.sep,
)

Packages = dict[str, int]  # by the folder that describes each, when its list of files was written


def digest_of(*parts: object) -> int:
    """In 63 bits, of values whose `repr` is all that there is to them."""
    return xxh3_64_intdigest(ascii(parts).encode()) >> 1


def status_of(path: str) -> os.stat_result | None:
    try:
        return os.stat(path)
    except (OSError, ValueError):
        return None


def version_of(status: os.stat_result | None) -> int:
    """Without its device, which each machine numbers for itself. Zero if it is absent."""
    if status is None:
        return 0
    return digest_of(status.st_ino, status.st_size, status.st_mtime_ns, status.st_ctime_ns)


def folders_above(path: str) -> Iterator[str]:
    """The nearest first."""
    while (parent := os.path.dirname(path)) != path:
        yield (path := parent)


def is_installed(path: str) -> bool:
    """Whether it belongs to Python, to Slackwater, or to a package that was installed."""
    is_package = "site-packages" in path or "dist-packages" in path
    return is_package or (path + os.sep).startswith(_LIBRARIES)


def package_folders() -> list[str]:
    return [each for each in map(os.path.abspath, sys.path) if is_installed(each)]


def packages_in(folders: Iterable[str]) -> Packages:
    found = {}
    for folder in filter(os.path.isdir, folders):
        with suppress(OSError):
            for name in os.listdir(folder):
                if name.endswith((".dist-info", ".egg-info")):
                    status = status_of(f"{folder}/{name}/RECORD")
                    found[f"{folder}/{name}"] = status.st_ctime_ns if status else 0
    return found


def code_paths(place: str) -> list[str]:
    """A module's file, or all that a package could import."""
    paths = [] if os.path.isdir(place) else [place]
    for folder, folders, files in os.walk(place):
        folders[:] = (each for each in folders if each.isidentifier() and each != "__pycache__")
        paths += (os.path.join(folder, each) for each in files if each.endswith(CODE))
    return paths


def code_in(place: str) -> Iterator[tuple[str, bytes]]:
    """Those paths, with their contents."""
    for path in code_paths(place):
        with suppress(OSError), open(path, "rb") as file:
            yield path, file.read()


def package_digest(place: str, digests: Mapping[str, int]) -> int:
    """From those of its files. It is the same wherever the package is."""
    parts = ((path[len(place) :].replace(os.sep, "/"), each) for path, each in digests.items())
    return digest_of(sorted(parts))
