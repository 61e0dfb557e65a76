"""How `Done.wrote` names what a task has changed. Task processes load this, and not `tasks`."""

from __future__ import annotations

from collections.abc import Collection, Iterable, Set

from xxhash import xxh3_64_digest


def path_digest(path: bytes) -> bytes:
    return xxh3_64_digest(path)


UNSEEN_FILES = path_digest(b"")  # stands for any, such as a static program's
# These stand for what has no path: any table or service, and any object. A path with a slash at its
# end stands for anything below it.
SERVERS, OBJECTS = "a table or a service", "any object"
_OPENS, _CLOSES = path_digest(b"<added>"), path_digest(b"</added>")
MOST_WROTE = 4096 * len(UNSEEN_FILES)  # for one task


def shared(name: str) -> str:
    """What stands for it in `Done.wrote`."""
    return f"the variable, event, queue or dataset {name!a:.500}"


def service(host: object) -> str:
    """Likewise."""
    return f"the service at {host}"


def table(database: object, name: str) -> str:
    """Likewise."""
    return f"the table {name} of {database}"


def taken_from(folder: bytes) -> bytes:
    """Likewise, for the removal of a file that was there before the task."""
    return b"taken from " + folder


def with_folders(name: bytes) -> list[bytes]:
    """It, and what stands for each folder that it is in."""
    names, folder = [name], name.rstrip(b"/")
    while folder := folder.rpartition(b"/")[0]:
        names.append(folder + b"/")
    return names


def addition(name: bytes = b"") -> bytes:
    """Says in `Done.wrote` that the task has left a change there, which a script must clear before
    it starts over. With no name, it can't be cleared."""
    return packed_addition(map(path_digest, with_folders(name) if name else ()))


def packed_addition(digests: Iterable[bytes]) -> bytes:
    return b"".join([_OPENS, *digests, _CLOSES])


def before_additions(wrote: bytes) -> bytes:
    return wrote.partition(_OPENS)[0]


def additions_in(wrote: bytes) -> list[list[bytes]]:
    """For each, the digests of what would take it back by being cleared. Its own is the first."""
    return [digests_in(each.partition(_CLOSES)[0]) for each in wrote.split(_OPENS)[1:]]


def reaches(changed: Collection[bytes], wrote: Set[bytes]) -> bool:
    """Whether a change to those may undo some of these. Both have digests as in `Done.wrote`."""
    is_unknown = UNSEEN_FILES in changed or UNSEEN_FILES in wrote
    return bool(changed and wrote) and (is_unknown or not wrote.isdisjoint(changed))


def digests_in(wrote: bytes) -> list[bytes]:
    size = len(UNSEEN_FILES)
    return [wrote[at : at + size] for at in range(0, len(wrote), size)]
