"""Reads a file or a folder as one archive, which `runtime.worker.transfer.packages` unpacks."""

from __future__ import annotations

import os
import stat
from collections.abc import Iterator
from pathlib import Path

from xxhash import xxh3_128

from slackwater.client.errors import LimitExceeded
from slackwater.config.limits import MAX_PACKAGE_BYTES, MAX_PACKAGE_FILES, MIB
from slackwater.protocol.kits import ENTRY

PIECE_BYTES = 8 * MIB
LEFT_OUT = frozenset({".git", "__pycache__"})


class Archive:
    """It follows links, and leaves out virtual environments and all but files and folders."""

    def __init__(self, path: str | os.PathLike[str]) -> None:
        """Raises LimitExceeded as soon as it has seen too much, and before it reads anything."""
        self.root = root = Path(os.path.abspath(os.path.expanduser(path)))
        self.name = root.name
        self.paths: list[Path] = []
        root.stat()  # which names one that is missing
        size = 0
        for each, status in _walk(root, ()):
            self.paths.append(each)
            size += status.st_size * stat.S_ISREG(status.st_mode)
            if size > MAX_PACKAGE_BYTES or len(self.paths) > MAX_PACKAGE_FILES:
                is_large = size > MAX_PACKAGE_BYTES
                most = (
                    f"{MAX_PACKAGE_BYTES // MIB} MiB"
                    if is_large
                    else f"{MAX_PACKAGE_FILES:,} files"
                )
                raise LimitExceeded(
                    f"{root} has over {most}, which is the most that can be shipped. Install it "
                    "on the workers, or have tasks read its data from a shared disk or a bucket"
                )
        if not self.paths:
            raise ValueError(f"{root} is not a file or a folder")

    def digest(self) -> str:
        digest = xxh3_128()
        for part in self._parts():
            digest.update(part)
        return digest.hexdigest()

    def pieces(self) -> Iterator[bytes]:
        gathered = bytearray()
        for part in self._parts():
            gathered += part
            if len(gathered) >= PIECE_BYTES:
                yield bytes(gathered)
                gathered.clear()
        if gathered:
            yield bytes(gathered)

    def _parts(self) -> Iterator[bytes]:
        for path in self.paths:
            name, status = os.fsencode(path.relative_to(self.root.parent).as_posix()), path.stat()
            left = status.st_size * stat.S_ISREG(status.st_mode)
            mode = stat.S_IFMT(status.st_mode) | status.st_mode & stat.S_IXUSR
            yield ENTRY.pack(len(name), mode, left) + name
            if left:
                with path.open("rb") as file:
                    while part := file.read(min(left, MIB)):
                        left -= len(part)
                        yield part
            if left:
                raise OSError(f"{path} was changed while it was being shipped")


def _walk(path: Path, above: tuple[object, ...]) -> Iterator[tuple[Path, os.stat_result]]:
    if not (path.is_file() or path.is_dir()):
        return
    status = path.stat()
    if (identity := (status.st_dev, status.st_ino)) in above:
        return
    yield path, status
    for each in sorted(path.iterdir()) if path.is_dir() else ():
        if each.name not in LEFT_OUT and not os.path.exists(each / "pyvenv.cfg"):
            yield from _walk(each, (*above, identity))
