"""Finding work that has been done before, by its name: see docs/guides/caching.md."""

from __future__ import annotations

import re
import struct
from enum import IntEnum
from typing import Annotated

from msgspec import Meta, Struct

from slackwater.protocol.clients import Count, Key

# A task's name: digests of its calls, of the files that it reads, and of the code around it. Each
# covers its inputs too.
NAME = struct.Struct("<16sqq")
FORM_BYTES = 16
MOST_RECORDED = 2_000_000  # tasks of a script, past which no further job is kept for its next run
# In a Submit, each task's name and then the `basis_of` the keys of the tasks that it takes.
NAMED = struct.Struct(f"<{NAME.size}sq")
# For each name that is looked for: a key or 0, that task's basis, and a `Finding`.
FOUND = struct.Struct("<qqB")


class Finding(IntEnum):
    # A task of a script's earlier run:
    UNFINISHED = 0
    AT_HAND = 1
    HAD_EFFECT = 2
    FREED = 3  # it has finished, and would have to run again for its value
    FETCHED = 4  # the same, and the script took that value
    # A cached result, or why there is none:
    CACHED = 5
    NEW = 6
    OTHER_FILES = 7
    OTHER_CODE = 8
    EXPIRED = 9
    CLEARED = 10
    NOT_KEPT = 11
    FAILED = 12
    UNNAMED = 13
    PLAIN_URL = 14
    UNCOVERED = 15
    # A task of an earlier run again, which was cancelled, or failed through no fault of its own:
    STOPPED = 30


HITS = "from the cache"
OUTCOMES = {
    Finding.CACHED: HITS,
    Finding.NEW: "with new code, arguments or inputs",
    Finding.OTHER_FILES: "with a changed file",
    Finding.OTHER_CODE: "with a changed module, package, upload or environment",
    Finding.EXPIRED: "expired",
    Finding.CLEARED: "cleared",
    Finding.NOT_KEPT: "no longer kept",
    Finding.FAILED: "failed or cancelled",
    Finding.UNNAMED: "with a file or value that can't be named",
    Finding.PLAIN_URL: "with a plain URL, which has no version (pass `fsspec.open(url)`)",
    Finding.UNCOVERED: "that read what they were not given",
}
UNCOVERED = "not kept, since a task "  # begins a further outcome, and Done.uncovered ends it

# Where a string of up to 4 KiB may begin in a pickle. Other bytes that match only add caution.
_TEXT = re.compile(rb"(?=\x8c(.)|X(.[\x00-\x0f])\x00\x00)", re.DOTALL)


def strings_in(stream: bytes) -> list[str]:
    found: dict[str, None] = {}
    for match in _TEXT.finditer(stream):
        start = match.start() + (2 if match[1] else 5)
        text = stream[start : start + int.from_bytes(match[1] or match[2], "little")]
        found[text.decode(errors="surrogateescape")] = None
    return list(found)


class _Step(Struct, tag=True, forbid_unknown_fields=True):
    pass


class Survey(_Step):
    """Gives the `Surroundings` of the asker's next tasks."""


class Earlier(_Step):
    """Gives the `Past` of a run that resumes."""

    script: Key
    run: Count


class Written(_Step):
    """Gives `Changed`."""

    script: Key
    sent: list[Key] = []  # its sessions' last keys, whose tasks may still be on their way


class Changers(_Step):
    """Gives, for each of these digests, the keys of the earlier runs' tasks that changed it."""

    script: Key
    run: Count
    digests: bytes


class AtRisk(_Step):
    """Gives `Changed`, for a set-up that must leave all of that alone."""

    script: Key


class Look(_Step):
    """Gives `Found`. What it finds in the cache is held, and what it lacks is left to the asker
    to submit, until `Taken`. Another look for any of those waits until then."""

    number: Count
    names: bytes
    cached: bytes  # 1 for each name that may be in the cache
    script: Key = 0
    run: Count = 0
    repeats: bytes = b""  # for each name, in 32 bits, how often this run has looked for it before


class Taken(_Step):
    number: Count
    outcomes: dict[Annotated[str, Meta(max_length=100)], Count] = {}  # of the tasks that mattered
    is_last: bool = False  # this run of its script takes no more


class List(_Step):
    """Gives a `CacheView` for each user that the asker may see."""


class Clear(_Step):
    """Gives the number of results that were kept."""

    user: str = ""  # the asker's own by default


Step = Survey | Earlier | Written | Changers | AtRisk | Look | Taken | List | Clear


class Surroundings(Struct):
    common: str  # a digest of the environment, the plugins, and the uploads in their order
    of_plugins: list[str]  # the strings in them that may name files or modules
    plugins: list[str]  # the digests of their files
    packages: list[int] = []  # the digest of each set of them that workers have installed


class Found(Struct):
    findings: bytes
    undone: str = ""  # why the script's earlier work no longer stands


class Past(Struct):
    keys: bytes  # of the tasks that may be taken over, sorted, in 64 bits each
    effects: bytes  # of those that have had side effects
    may_start_over: bool
    notes: list[bytes]  # see `Submit.notes`
    undone: str  # as in `Found`


class Changed(Struct):
    wrote: bytes  # as in `Done.wrote`, of all the script's tasks whose work stands
    is_busy: bool  # so there may be more


class KeptView(Struct):
    job: str
    name: str
    results: int
    size: int
    expires: float


class CacheView(Struct):
    user: str
    size: int
    limit: int
    kept: list[KeptView]
    outcomes: dict[str, int]  # since the scheduler started
