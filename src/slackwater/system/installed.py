"""Digests installed packages, alike for a client, a worker and a task process."""

from __future__ import annotations

import os
import sys
from collections.abc import Iterable
from contextlib import suppress
from functools import lru_cache

from xxhash import xxh3_64_intdigest

from slackwater.system.versions import Packages, digest_of


def packages_digest(packages: Packages) -> int:
    """It is the same wherever they are installed."""
    found = {(os.path.basename(each[0]), _contents_of(*each)) for each in packages.items()}
    return digest_of(sys.version_info[:2], sorted(found))


def modules_of(packages: Iterable[str]) -> set[str]:
    """Their top-level ones, with a few names that are none."""
    files = (line.partition(b",")[0] for each in packages for line in _record_of(each))
    return {os.fsdecode(each.partition(b"/")[0].partition(b".")[0]) for each in files}


@lru_cache(maxsize=4_096)
def _contents_of(package: str, _version: int) -> int:
    """One version may be installed again with other files. RECORD has a hash of each."""
    lines = (each.strip() for each in _record_of(package) if b".pyc," not in each)
    return xxh3_64_intdigest(b"".join(sorted(lines)))


def _record_of(package: str) -> list[bytes]:
    """Scripts and bytecode name their environment's folder, and the package's notes its source."""
    with suppress(OSError), open(os.path.join(package, "RECORD"), "rb") as file:
        return [each for each in file if not (each.startswith(b"..") or b".dist-info/" in each)]
    return []
