"""Fills the batches of one submission with encoded tasks and literals."""

from __future__ import annotations

from slackwater.config.limits import EMBEDDED_LITERAL_BYTES, MAX_BATCH_TASKS, MIB
from slackwater.graph.batch import BATCH_BYTES, Batch, Reserve, split
from slackwater.protocol.clients import Literal, Options, TaskSpec
from slackwater.serialization import Serialized
from slackwater.serialization.class_news import Bulletin

FIRST_BATCH_TASKS = 128  # batches double from here, so that the cluster starts at once
BATCH_UPLOAD_BYTES = 4 * MIB  # so that workers fetch one batch while the next is uploaded
BATCH_PIECES = 30_000  # exchanges' blocks and results, on which the scheduler spends 1 µs each
KEY_BYTES = 9
LITERAL_GROUP = "literal"


class Filler:
    def __init__(self, reserve: Reserve) -> None:
        self.batch = Batch()
        self.reserve = reserve
        self.bulletin = Bulletin()
        self.groups: dict[str, int] = {}
        self._room = FIRST_BATCH_TASKS
        self._bytes = self._upload_bytes = self._pieces = 0
        self._new_literals: list[int] = []
        self._held_literals: list[int] = []

    @property
    def full(self) -> bool:
        return (
            len(self.batch.tasks) >= self._room
            or self._bytes >= BATCH_BYTES
            or self._upload_bytes >= BATCH_UPLOAD_BYTES
            or self._pieces >= BATCH_PIECES
        )

    @property
    def room(self) -> tuple[int, int]:
        """The tasks, or else the bytes, that would make the batch full."""
        return self._room - len(self.batch.tasks), BATCH_BYTES - self._bytes

    def flush(self, last: bool) -> list[Batch]:
        """Any later task may share a literal, so literals are held until the last batch."""
        batch, self.batch = self.batch, Batch()
        batch.groups = list(self.groups)
        self.bulletin.note_keys(batch.tasks)
        if last:
            batch.release += self._held_literals
        else:
            batch.hold += self._new_literals
            self._held_literals += self._new_literals
        oversized = len(batch.tasks) > MAX_BATCH_TASKS or self._bytes > 2 * BATCH_BYTES
        self.groups, self._new_literals = {}, []
        self._room = min(2 * self._room, MAX_BATCH_TASKS)
        self._bytes = self._upload_bytes = self._pieces = 0
        return split(batch) if oversized else [batch]

    def index_of(self, group: str) -> int:
        return self.groups.setdefault(group, len(self.groups))

    def add(self, spec: TaskSpec) -> TaskSpec:
        self.batch.tasks.append(spec)
        self._bytes += len(spec.payload) + KEY_BYTES * len(spec.deps)
        return spec

    def add_all(self, specs: list[TaskSpec], size: int) -> None:
        self.batch.tasks += specs
        self._bytes += size

    def add_exchange(
        self,
        key: int,
        name: str,
        group: str,
        deps: list[int],
        sections: list[int],
        team: tuple[int, int] | None,
    ) -> None:
        """Its results have the keys from `key` on, one for each section."""
        index = self.index_of(group)
        steps, options = 1 + len(sections), team and Options(team=team)
        spec = TaskSpec(key, name, index, deps, b"", 1, steps, options, sections=sections)
        self.batch.tasks.append(spec)
        self._pieces += (pieces := len(deps) + len(sections))
        self._bytes += KEY_BYTES * pieces

    def add_literal(
        self, key: int, name: str, group: str, data: Serialized, uses: int, steps: int
    ) -> None:
        payload = b""
        if data.size <= EMBEDDED_LITERAL_BYTES:
            payload = data.tobytes()
            self._bytes += data.size
        else:
            self.batch.uploads.append((key, data))
            self._upload_bytes += data.size
        index = self.index_of(group)
        literal = Literal(data.size, data.checksum())
        self.batch.tasks.append(TaskSpec(key, name, index, [], payload, uses, steps, None, literal))

    def lift(self, data: Serialized, name: str, uses: int = 0) -> int:
        """Adds a literal for part of a payload, and returns its key."""
        key = self.reserve(1)
        self.add_literal(key, name, LITERAL_GROUP, data, uses, steps=0)
        self._new_literals.append(key)
        return key
