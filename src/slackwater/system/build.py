"""Builds each folder of C in native/ into a library. Installing runs this: see hatch_build.py."""

from __future__ import annotations

import os
import zlib
from collections.abc import Sequence
from pathlib import Path

NATIVE = Path(__file__).with_name("native")
# A compiler may have been set up to target a newer CPU than the first of its kind.
_BASELINES = {"x86_64": ["-march=x86-64"], "aarch64": ["-march=armv8-a"]}
CC = ("cc", *_BASELINES.get(os.uname().machine if hasattr(os, "uname") else "", []))
_FLAGS = ("-O2", "-Wall", "-shared", "-fPIC", "-fno-plt", "-fvisibility=hidden", "-Wl,-z,now")


def library(name: str, compiler: Sequence[str] = CC) -> Path:
    """Its file is named after its source, so a checkout whose C has changed builds it again."""
    sources = sorted((NATIVE / name).glob("*.[ch]"))
    built = NATIVE / f"{name}-{zlib.crc32(b''.join(map(Path.read_bytes, sources))):08x}.so"
    if built.exists():
        return built
    import fcntl
    import subprocess  # which would otherwise be in every task process

    with sources[0].open() as turn:  # many workers may start at once
        fcntl.flock(turn, fcntl.LOCK_EX)
        if not built.exists():
            files, draft = [each for each in sources if each.suffix == ".c"], f"{built}.part"
            subprocess.run(
                [*compiler, *_FLAGS, "-o", draft, *files, "-ldl", "-lpthread"], check=True
            )
            for outdated in NATIVE.glob(f"{name}-*.so"):
                outdated.unlink()
            os.rename(draft, built)
    return built
