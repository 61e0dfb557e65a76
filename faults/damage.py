"""The ways in which files are damaged."""

from __future__ import annotations

import contextlib
import os
from pathlib import Path
from random import Random

from slackwater.config.limits import KIB


def damage_state_folder(folder: Path, manner: str, random: Random) -> str:
    """Damages one file, and returns its name."""
    files = [path for path in sorted(folder.rglob("*")) if path.is_file() and path.stat().st_size]
    path = random.choice([each for each in files if each.parent == folder] * 8 + files)
    damage_file(path, manner, random)
    return str(path.relative_to(folder))


def damage_file(path: Path, manner: str, random: Random) -> None:
    data = bytearray(path.read_bytes())
    if manner == "flip":
        data[random.randrange(len(data))] ^= 1 << random.randrange(8)
    elif manner == "overwrite":
        start = random.randrange(0, len(data), 512)
        data[start : start + 512] = random.randbytes(len(data[start : start + 512]))
    elif manner == "truncate":
        del data[random.randrange(len(data)) :]
    path.unlink() if manner == "remove" else path.write_bytes(data)


def damage_spill_folder(folder: Path, manner: str, random: Random) -> None:
    for path in folder.glob("*"):
        with contextlib.suppress(FileNotFoundError, IsADirectoryError), open(path, "r+b") as file:
            size = os.fstat(file.fileno()).st_size
            if manner == "truncate":
                file.truncate(random.randint(0, size))
            for _ in range(20 if manner == "overwrite" and size > KIB else 0):
                os.pwrite(file.fileno(), random.randbytes(8), random.randrange(size - 8))
            os.fsync(file.fileno())
