"""Rewrites the rows of a state folder of format 1 to 6 as today's. It does no I/O.

The new rows follow from the old ones alone, so schedulers that had equal folders still do.
"""

from __future__ import annotations

import re
from collections.abc import Callable, Iterable, Iterator

from msgspec.structs import replace

from slackwater.core.scheduler.tasks.absences import row_of_worker
from slackwater.core.state.facts import Fact
from slackwater.core.state.history import encode
from slackwater.core.state.stored import (
    PRESENT,
    Shelf,
    StoredFile,
    StoredUser,
    StoredWorker,
    decode,
)
from slackwater.former import payloads
from slackwater.former.batches import Batch, decode_batch
from slackwater.former.effects import Effects, with_doubts
from slackwater.former.tiles import Tiles
from slackwater.protocol.clients import TaskSpec
from slackwater.protocol.plugins import PLUGIN_SUFFIX

Stored = tuple[int, int, bytes]  # a shelf, a name and a blob
Wrapper = Callable[[bytes], bytes]  # makes a new payload of an old one

LAST_LEASES = 20  # a shelf of format 4, about workers that an upgrade has stopped
FORMAT_1_DATASETS = 1 << 32  # their rows have lower names
_QUOTED = r"""'(?:[^'\\]|\\.)*'|"(?:[^"\\]|\\.)*\""""
# Formats before 4 tell a name such as np.int64(7) from the equal plain one.
_NUMPY_NAME = re.compile(rf"({_QUOTED})|\bnp\.(?:u?int\d+|str_)\(({_QUOTED}|-?\d+)\)")


def upgraded(
    version: int, load: Callable[[], Iterable[Stored]], read: Callable[[int], bytes]
) -> Iterator[Stored]:
    """`load` gives the folder's rows in order, as often as it is called, and `read` a literal."""
    if version >= 7:  # later formats only add kinds of row, and fields at their ends
        return iter(load())
    return _from_5(load()) if version >= 5 else _before_5(version, load, read)


def _from_5(rows: Iterable[Stored]) -> Iterator[Stored]:
    for shelf, name, blob in rows:
        if shelf == Shelf.FACTS:
            blob = encode(with_doubts(decode(shelf, name, blob).value))
        yield shelf, name, blob


def _before_5(
    version: int, load: Callable[[], Iterable[Stored]], read: Callable[[int], bytes]
) -> Iterator[Stored]:
    """A later release left an earlier one's rows as they were, so `version` says little of each."""
    tiles, wrappers = Tiles(), _wrappers(version, load)
    effects, plugins = Effects(read), _plugins_of_users(load())
    last: list[Stored] = []
    names: list[str] = []
    knows_workers = False
    for shelf, name, blob in load():
        if shelf == Shelf.BATCH:
            batch = decode_batch(blob)
            blob = encode(batch.with_tasks(_tasks(batch, name, tiles, effects, wrappers)))
        elif shelf == Shelf.FACTS:
            told = tiles.translate(decode(shelf, name, blob).value)
            blob = encode(list(effects.completed(told)))
        elif shelf == LAST_LEASES or (shelf == Shelf.FILE and plugins.get(name) == ""):
            continue
        elif shelf == Shelf.FILE and name in plugins:
            blob = encode(replace(decode(shelf, name, blob).value, name=plugins[name]))
        elif shelf == Shelf.ITEM and "np." in (item := decode(shelf, name, blob).value).name:
            item.name = _NUMPY_NAME.sub(lambda found: found[1] or found[2], item.name)
            blob = encode(item)
        elif shelf == Shelf.DATASET and name < FORMAT_1_DATASETS:
            last.append((shelf, name, blob))  # it may be ahead of its tasks
            continue
        elif (shelf, name) == (Shelf.WORKERS, PRESENT):
            names = decode(shelf, name, blob).value
        elif shelf == Shelf.FOLDER:  # only a scheduler of format 4 leaves stamps
            knows_workers = bool(decode(shelf, name, blob).value.stamps.starts)
        yield shelf, name, blob
    yield from last
    for name, facts in (*tiles.last_facts(), *effects.last_facts()):
        yield Shelf.FACTS, name, encode(facts)
    for worker in () if knows_workers else names:  # a name is an address by default
        yield Shelf.WORKER, row_of_worker(worker), encode(StoredWorker(worker, worker, None))


def _tasks(
    batch: Batch, name: int, tiles: Tiles, effects: Effects, wrappers: dict[int, Wrapper]
) -> Iterator[tuple[TaskSpec, str]]:
    held = {*batch.want, *batch.hold}
    for old in batch.tasks:
        if old.members:
            named = list(tiles.members(old, name))
        else:
            named = [(task := old.plain(), batch.groups[old.group])]
            if batch.format < 4 and old.literal is None and not old.sections:
                task.payload = wrappers.get(old.key, payloads.of_task)(old.payload)
            elif old.literal is None and not old.sections:
                task.payload = payloads.of_04_task(old.payload)
        for task, group in named:
            tiles.note_inputs(task)
            effects.mark(task, group, name, task.key in held)
            yield task, group


def _wrappers(version: int, load: Callable[[], Iterable[Stored]]) -> dict[int, Wrapper]:
    """By key, for the tasks that 0.1 or 0.2 finished and stored otherwise than 0.3 would."""
    if version == 1:
        return dict.fromkeys(_finished(load()), payloads.of_01_task)
    if version == 2:
        return dict.fromkeys(_finished(load()) & _exchanging(load()), payloads.of_02_exchange)
    return {}


def _finished(rows: Iterable[Stored]) -> set[int]:
    checksums: dict[int, object] = {}
    for shelf, name, blob in rows:
        if shelf == Shelf.FACTS:
            told = decode(shelf, name, blob).value
            checksums.update((key, value) for fact, key, value in told if fact == Fact.CHECKSUM)
    return {key for key, checksum in checksums.items() if checksum}


def _exchanging(rows: Iterable[Stored]) -> set[int]:
    """The tasks that make an exchange's blocks or read them."""
    beside: set[int] = set()
    sections: set[int] = set()
    for shelf, _, blob in rows:
        if shelf == Shelf.BATCH:
            for task in decode_batch(blob).tasks:
                if task.sections:
                    beside.update(task.deps)
                    sections.update(range(task.key, task.key + len(task.sections)))
                elif not sections.isdisjoint(task.deps):
                    beside.add(task.key)
    return beside


def _plugins_of_users(rows: Iterable[Stored]) -> dict[int, str]:
    """Everyone shared a plugin's name, but now one from a user's token has that user's before it.

    Gives such a plugin's newest version its new name, and its others "", by version.
    """
    users: set[str] = set()
    versions: dict[str, dict[int, str]] = {}  # by name, each with its uploader
    for shelf, name, blob in rows:
        value = decode(shelf, name, blob).value if shelf in (Shelf.USER, Shelf.FILE) else None
        if isinstance(value, StoredUser) and value.ticket:
            users.add(value.name)
        elif isinstance(value, StoredFile) and value.name.endswith(PLUGIN_SUFFIX):
            versions.setdefault(value.name, {})[name] = value.user
    renamed: dict[int, str] = {}
    for plugin, uploaders in versions.items():
        if (owner := uploaders[newest := max(uploaders)]) in users:
            renamed |= dict.fromkeys(uploaders, "") | {newest: f"{owner}/{plugin}"}
    return renamed
