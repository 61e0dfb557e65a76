"""Runs batches in this process, and checks the protocol's rules as a scheduler would."""

import msgspec
import pytest
from dask.core import flatten

from slackwater import program
from slackwater.config.limits import EMBEDDED_LITERAL_BYTES, MAX_BATCH_TASKS, MAX_PAYLOAD_BYTES
from slackwater.exchange import steps
from slackwater.graph import Handle, compile_graph
from slackwater.protocol.clients import TaskSpec
from slackwater.serialization import deserialize, serialize


class Machine:
    runs_exchanges = True

    def __init__(self):
        self.next_key = 7 << 32
        self.results = {}
        self.sections = set()
        self.room = 0, 0
        self.held = set()
        self.tasks = []
        self.batches = []

    def reserve(self, count):
        self.next_key += count
        return self.next_key - count

    def value(self, key):
        if key in self.sections:
            return memoryview(self.results[key])
        return deserialize(memoryview(bytearray(self.results[key])))

    def handle(self, name, value):
        key = self.reserve(1)
        self.results[key] = serialize(value).tobytes()
        self.held.add(key)
        return Handle(name, key)

    def run(self, batches):
        outputs, held_before = {}, set(self.held)
        for batch in batches:
            self.batches.append(batch)
            assert 0 < len(batch.tasks) <= MAX_BATCH_TASKS
            defined, uploads = set(), dict(batch.uploads)
            for task in msgspec.msgpack.decode(
                msgspec.msgpack.encode(batch.tasks), type=list[TaskSpec]
            ):
                assert task.key not in self.results and task.group < len(batch.groups)
                assert len(task.payload) <= MAX_PAYLOAD_BYTES
                assert len(set(task.deps)) == len(task.deps)
                assert all(dep in defined or dep in self.held for dep in task.deps)
                for key, number in enumerate(task.sections, task.key):
                    blocks = [self.results[dep] for dep in task.deps]
                    self.results[key] = steps.section(blocks, number)
                    self.sections.add(key)
                    defined.add(key)
                if not task.sections:
                    self.results[task.key] = self._run_task(task, uploads)
                self.tasks.append(task)
                defined.add(task.key)
            assert {*batch.hold, *batch.outputs.values()} <= defined
            self.held |= {*batch.hold, *batch.outputs.values()}
            assert set(batch.release) <= self.held
            self.held -= set(batch.release)
            outputs |= batch.outputs
        assert self.held == held_before | set(outputs.values())
        return {name: self.value(key) for name, key in outputs.items()}

    def _run_task(self, task, uploads):
        if task.literal:
            embedded = task.literal.size <= EMBEDDED_LITERAL_BYTES
            data = task.payload if embedded else uploads[task.key].tobytes()
            assert len(data) == task.literal.size
            return data
        carried = None
        for step in program.load(task.payload):
            carried = step.run(carried, {n: self.value(task.deps[n]) for n in step.inputs})
        return serialize(carried).tobytes()

    def get(self, graph, keys, options=None, annotations=None, known=None, **_):
        flat = list(flatten([keys]))
        compiled = compile_graph(
            graph, flat, self.reserve, options, annotations, known, room=lambda: self.room
        )
        before = len(self.tasks)
        values = self.run(compiled.batches())
        assert compiled.steps == sum(task.steps for task in self.tasks[before:])
        values |= {key: self.value(handle.id) for key, handle in compiled.existing.items()}

        def pack(key):
            return tuple(map(pack, key)) if isinstance(key, list) else values[key]

        return pack(keys)

    def chains(self):
        return [
            [s.name for s in program.load(t.payload)]
            for t in self.tasks
            if not (t.literal or t.sections)
        ]


@pytest.fixture
def machine():
    return Machine()
