"""A batch as formats 1 to 4 stored it, and as today's."""

from __future__ import annotations

from collections.abc import Iterator

from msgspec import Struct
from msgspec.msgpack import Decoder

from slackwater.protocol.clients import FORMAT_1_FILES, Literal, Options, Submit, TaskSpec


class Task(Struct, array_like=True, gc=False):
    key: int
    name: str
    group: int
    deps: list[int]
    payload: bytes
    uses: int = 0
    steps: int = 1
    options: Options | None = None
    literal: Literal | None = None
    divided: bool = False
    sections: list[int] = []
    members: int = 0  # makes it a tile: see `tiles`
    roster: bytes = b""

    def plain(self) -> TaskSpec:
        spec = TaskSpec(self.key, self.name, self.group, self.deps, self.payload, self.uses)
        spec.steps, spec.options = self.steps, self.options
        spec.literal, spec.sections = self.literal, self.sections
        return spec


class Batch(Struct, array_like=True, tag="Submit"):
    seq: int
    job: int
    job_name: str
    job_steps: int
    groups: list[str]
    tasks: list[Task]
    want: list[int]
    hold: list[int] = []
    release: list[int] = []
    files: int = FORMAT_1_FILES
    user: str = ""
    age: float = 0.0
    format: int = 3  # or earlier: only format 4 says
    by_token: bool = False

    def with_tasks(self, named: Iterator[tuple[TaskSpec, str]]) -> Submit:
        """Each comes with the name of its group."""
        groups: dict[str, int] = {}
        tasks = []
        for task, group in named:
            task.group = groups.setdefault(group, len(groups))
            tasks.append(task)
        return Submit(
            *(self.seq, self.job, self.job_name, self.job_steps, list(groups), tasks, self.want),
            hold=self.hold,
            release=self.release,
            files=self.files,
            user=self.user,
            age=self.age,
            by_token=self.by_token,
        )


decode_batch = Decoder(Batch).decode
