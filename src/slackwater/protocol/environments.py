"""What an environment is, and when two match.

One is written as `name=risk python=3.13 dask=2027.1 numpy=2.4`. The empty one is unknown, as for
work that an earlier release stored, and differs from none. Such work is never given named workers.
"""

from __future__ import annotations

import re
import sys
from collections.abc import Collection, Mapping
from functools import lru_cache

NAME = "name"
LIBRARIES = ("dask", "numpy", "pandas", "pyarrow")  # whose insides graphs and exchanges pickle
COMPARED = ("python", *LIBRARIES)


def environment_of(versions: Mapping[str, str], ignored: Collection[str] = ()) -> str:
    """It is interned, so two can be compared with `is`."""
    found = {NAME: versions[NAME]} if versions.get(NAME) else {}
    for package in COMPARED:
        if package in versions and package not in ignored:
            found[package] = ".".join(re.findall(r"\d+", versions[package])[:2])
    return text_of(found)


def text_of(found: Mapping[str, str]) -> str:
    return sys.intern(" ".join(f"{name}={value}" for name, value in found.items()))


@lru_cache(maxsize=1024)
def parts(environment: str) -> Mapping[str, str]:
    return dict(each.partition("=")[::2] for each in environment.split())


def differing(ours: str, theirs: str) -> list[str]:
    """A package that only one of them has is no difference, but a name is."""
    one, other = parts(ours), parts(theirs)
    names = [NAME] if one and other and one.get(NAME) != other.get(NAME) else []
    return names + [each for each in shared(ours, theirs) if one[each] != other[each]]


def shared(ours: str, theirs: str) -> list[str]:
    return [each for each in COMPARED if each in parts(ours) and each in parts(theirs)]


def is_upgrade(old: str, new: str) -> bool:
    def numbers(environment: str, package: str) -> list[int]:
        return [int(each) for each in re.findall(r"\d+", parts(environment)[package])]

    changed = differing(old, new)
    return NAME not in changed and all(numbers(old, it) < numbers(new, it) for it in changed)


def difference(ours: str, theirs: str) -> str:
    """As in "pandas 2.2, not 3.1", where the first is theirs."""
    one, other = parts(ours), parts(theirs)

    def said(part: str) -> str:
        if part != NAME:
            return f"{part.replace('python', 'Python')} {other[part]}, not {one[part]}"
        has = f"the name {other[NAME]!r}" if NAME in other else "no name"
        return f"{has}, not {one[NAME]!r}" if NAME in one else f"{has}, which was not asked for"

    return "; ".join(map(said, differing(ours, theirs)))
