"""Gives the tasks of formats 1 to 4 what keeps today's from being repeated, as far as it can.

Those formats neither marked Dask's writers nor kept results. But a payload names its function,
and a checksum shows a result that was None, which is what most tasks with an effect return.
"""

from __future__ import annotations

import re
from collections.abc import Iterable, Iterator

from msgspec.structs import replace

from slackwater.core.state.facts import Fact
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
_CSV, _APPENDING_MODE = _pickled("_write_csv"), _pickled("at", "ab")
_NONE = serialize(None)
_NONE_CHECKSUM = _NONE.checksum()


class Effects:
    """Is given a folder's tasks and facts in their order."""

    def __init__(self) -> None:
        self._writers: set[int] = set()

    def mark(self, task: TaskSpec) -> None:
        if task.literal is not None:
            return
        options, payload = task.options or Options(), task.payload
        if _APPENDS.search(payload) or (_CSV.search(payload) and _APPENDING_MODE.search(payload)):
            task.options = replace(options, writes=True, once=True, retries=0)
        elif _WRITES.search(payload):
            task.options = replace(options, writes=True)
        else:
            return
        self._writers.add(task.key)

    def completed(self, told: Iterable[Told]) -> Iterator[Told]:
        for fact, key, value in told:
            yield fact, key, value
            if fact == Fact.CHECKSUM and value and key in self._writers:
                yield Fact.EFFECT, key, 0
            if fact == Fact.CHECKSUM and value == _NONE_CHECKSUM:
                yield Fact.KEPT, key, _NONE.tobytes()
