"""A kit is the environment variables, packages and modules that some tasks were submitted with.

A package is an archive, cut into literals. The scheduler stores a kit as an uploaded file, which
holds those, and which only the tasks whose `files` is its very version see.
"""

from __future__ import annotations

import struct
import zlib
from typing import Annotated
from urllib.parse import unquote

from msgspec import Meta
from msgspec.msgpack import Decoder, encode

from slackwater.protocol.base import Message, Record

SAME_KIT = b"="  # in a Submit, stands for the last one that was sent on its connection
KIT_FILE = ".slackwater-kit"
KIT_VARIABLE = "_SLACKWATER_KIT"  # in a task, the path of its kit, for the clients that it starts
SCRIPT_VARIABLE = "_SLACKWATER_SCRIPT"  # see `Kit.script_folder`; quoted as in a URL
# In an archive, before each path and its bytes: the length of the path, its mode, and their count.
ENTRY = struct.Struct("<HIQ")

_Natural = Annotated[int, Meta(ge=0, le=(1 << 63) - 1)]


class Package(Record):
    name: Annotated[str, Meta(pattern=r"^(?!\.\.?$)[^/\x00]+$")]
    digest: Annotated[str, Meta(pattern="^[0-9a-f]{32}$")]  # of its archive, which has that name
    pieces: Annotated[list[tuple[_Natural, _Natural, _Natural]], Meta(min_length=1)]
    """The key, size and checksum of each."""


class Source(Record):
    """One of the user's own modules, as its file was at the submission."""

    path: str
    real_path: str
    disk: int  # see `system.disks`
    digest: int
    text: bytes | None  # if the job names its package, and there was room for it
    at_restart: int = 0  # its first digest since the client's `restart`, if that was another


class Sources(Record):
    files: list[Source] = []
    restart: int = 0  # tells the client's latest `restart` from any other


class Imported(Record):
    """One of the user's own modules, as a task process has read it from its disk."""

    name: str
    path: str
    digest: int
    is_late: bool  # the file was written after the task's submission


# The disk of a process's first such module, and all of them packed. Most machines pack the same.
Imports = tuple[int, bytes]


def module_changed(path: str) -> str:
    return (
        f"{path} has changed since this task was submitted, and a worker has no copy of it from "
        "then. Submit the job again. To edit a module while its job waits, upload it"
    )


class Kit(Record):
    variables: dict[str, str] = {}
    packages: list[Package] = []  # in the order of the import path
    edition: bytes = b""  # its `Sources`, which only clients and task processes unpack

    @property
    def keys(self) -> list[int]:
        return [key for each in self.packages for key, _, _ in each.pieces]

    @property
    def script_folder(self) -> str:
        """That of a submitted script, which begins with its package's name, or ""."""
        return unquote(self.variables.get(SCRIPT_VARIABLE, ""), errors="surrogateescape")


_KIT, _EDITION, _IMPORTS = Decoder(Kit), Decoder(Sources), Decoder(list[Imported])


def read_kit(content: bytes) -> Kit:
    return _KIT.decode(content) if content else Kit()


def packed_edition(sources: Sources) -> bytes:
    return zlib.compress(encode(sources)) if sources.files or sources.restart else b""


def read_edition(packed: bytes) -> Sources:
    return _EDITION.decode(zlib.decompress(packed)) if packed else Sources()


def packed_imports(imported: list[Imported]) -> bytes:
    return zlib.compress(encode(imported), 1)


def read_imports(packed: bytes) -> list[Imported]:
    return _IMPORTS.decode(zlib.decompress(packed))


class Seek(Message):
    """Asks the scheduler where to fetch a package. In its turn, the answer is a worker's address,
    or "" for the scheduler. The asker then sends None while it goes on, and whether it has it."""

    digest: str
    address: str  # its own
    failures: int
