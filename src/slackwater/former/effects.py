"""Gives the tasks of formats 1 to 4 what keeps today's from being repeated, as far as it can.

Those formats neither marked Dask's writers nor kept results. But a payload names its function,
and a checksum shows a result that was None, which is what most tasks with an effect return.

That is kept only if nothing before it can run again for another task's sake. Such a step may have
cleared the table that this one wrote to, and would clear it again.
"""

from __future__ import annotations

import re
from collections.abc import Callable, Iterable, Iterator

from msgspec.structs import replace

from slackwater.config.limits import MIB
from slackwater.core.state.facts import UNSTAMPED, Begun, Fact, Trace
from slackwater.former.tiles import Told
from slackwater.protocol.clients import Options, TaskSpec
from slackwater.serialization import serialize


def _pickled(*names: str) -> re.Pattern[bytes]:
    """Finds any of these as a whole string in a pickle."""
    whole = (re.escape(b"\x8c%c%b" % (len(name), name.encode())) for name in names)
    return re.compile(b"|".join(whole))


_WRITES = _pickled(
    *("_write_csv", "write_json_partition", "ToParquetFunctionWrapper", "load_store_chunk"),
    *("_to_textfiles_chunk", "_write_avro_part", "slackwater.dask_compat.single_csv"),
    "dask.dataframe.io.orc.arrow",
)
_APPENDS = _pickled("_to_sql_chunk", "_pd_to_hdf")
_CSV = _pickled("_write_csv")
# An OpenFile's mode comes just before its compression.
_APPENDING_MODE = re.compile(
    b"(?:%b)\x94(?:N|%b)"
    % (
        _pickled("a", "at", "ta", "ab", "ba", "a+").pattern,
        _pickled("gzip", "bz2", "xz", "lzma", "zip", "zstd", "lz4", "snappy").pattern,
    )
)
_SIGNS = _WRITES, _APPENDS, _CSV, _APPENDING_MODE
SEARCHED_BYTES = 16 * MIB  # of a literal; any arrays follow its pickle
_NONE = serialize(None)
_NONE_CHECKSUM = _NONE.checksum()


Signs = set[re.Pattern[bytes]]


def _signs(data: bytes) -> Signs:
    return {sign for sign in _SIGNS if sign.search(data)}


def with_doubts(told: list[Told]) -> list[Told]:
    """Formats 5 and 6 have no record of some appends, so any task that may run again is doubted."""
    kept = {key for fact, key, _ in told if fact == Fact.KEPT}
    made = (key for fact, key, value in told if fact == Fact.CHECKSUM and value)
    return told + [(Fact.TRACES, key, Trace.UNSEEN) for key in made if key not in kept]


class Effects:
    """Is given a folder's tasks and facts in their order. `read` gives an uploaded literal."""

    def __init__(self, read: Callable[[int], bytes]) -> None:
        self._read = read
        self._writers: set[int] = set()
        self._appenders: set[int] = set()
        self._inputs: dict[int, list[int]] = {}
        self._shared: set[int] = set()
        self._settled: set[int] = set()  # kept, or made only for one task, from others of these
        self._lifted: dict[int, Signs] = {}  # in functions and arguments too large for a payload
        self._unfinished: dict[int, int] = {}  # the batch of each task that appends

    def mark(self, task: TaskSpec, group: str, batch: int, is_held: bool) -> None:
        if task.literal is not None:
            self._settled.add(task.key)
            if group == "literal" and (signs := _signs(task.payload or self._read(task.key))):
                self._lifted[task.key] = signs
            return
        self._inputs[task.key] = task.deps
        if is_held or task.uses != 1:
            self._shared.add(task.key)
        options, signs = task.options or Options(), _signs(task.payload)
        signs.update(*(self._lifted[key] for key in task.deps if key in self._lifted))
        if _APPENDS in signs or {_CSV, _APPENDING_MODE} <= signs:
            task.options = replace(options, writes=True, once=True, retries=0)
            self._appenders.add(task.key)
            self._unfinished[task.key] = batch
        elif _WRITES in signs:
            task.options = replace(options, writes=True)
        else:
            return
        self._writers.add(task.key)

    def completed(self, told: Iterable[Told]) -> Iterator[Told]:
        for fact, key, value in told:
            yield fact, key, value
            if fact == Fact.CHECKSUM and value:
                yield from self._finished(key, value == _NONE_CHECKSUM)

    def _finished(self, key: int, is_none: bool) -> Iterator[Told]:
        self._unfinished.pop(key, None)
        is_alone = key in self._inputs and self._settled.issuperset(self._inputs[key])
        is_kept = is_none and (is_alone or key in self._appenders)
        if is_kept or (is_alone and key not in self._shared):
            self._settled.add(key)
        if key in self._writers or (is_none and not is_kept):
            yield Fact.EFFECT, key, 0
        if is_kept:
            yield Fact.KEPT, key, _NONE.tobytes()
        elif key in self._inputs:
            yield Fact.OWN_FILES, key, UNSTAMPED

    def last_facts(self) -> Iterator[tuple[int, list[Told]]]:
        """By batch. No old folder says which tasks were running when it was left."""
        facts: dict[int, list[Told]] = {}
        for key, batch in self._unfinished.items():
            facts.setdefault(batch, []).append((Fact.BEGUN, key, Begun.BEFORE_UPGRADE))
        yield from facts.items()
