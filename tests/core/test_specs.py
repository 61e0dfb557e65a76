"""The table reads a Submit's tasks from their bytes exactly as msgspec would."""

import random

import msgspec
import pytest
from msgspec.msgpack import Ext, decode, encode

from slackwater.core.state.specs import Specs
from slackwater.protocol.clients import Literal, Options, PackedSubmit, Submit, TaskSpec
from tests.core.desk import Desk

NUMBERS = [0, 1, 127, 128, 255, 256, 65_535, 65_536, (1 << 31) - 1]
ODD = [
    None,
    True,
    -1,
    -200,
    1 << 62,
    (1 << 62) + 1,
    1 << 63,
    0.5,
    "é",
    b"x",
    [],
    [1, 1],
    {"a": [1]},
]
ODD += [Ext(1, bytes(size)) for size in (1, 3, 16, 300)]


def random_specs(rng, count):
    specs, options = [], [None, None, Options(priority=3), Options(workers=["é"], retries=2)]
    for at in range(count):
        name = rng.choice("aé") * rng.choice([0, 5, 31, 32, 300, 70_000 * (at == 3)])
        deps = rng.sample([each.key for each in specs], min(at, rng.choice([0, 1, 2, 17, 70])))
        payload = bytes(rng.choice([0, 9, 300, 5_000, 70_000 * (at == 5)])) + rng.randbytes(3)
        numbers = rng.choice(NUMBERS), rng.choice(NUMBERS)
        specs.append(
            TaskSpec((1 << 32) + at, name, 0, deps, payload, *numbers, rng.choice(options))
        )
        if not deps and rng.random() < 0.2:
            specs[-1].literal = Literal(len(payload), 7)
    return specs


@pytest.mark.parametrize("seed", range(4))
def test_records_have_what_was_sent(seed):
    desk, specs = Desk(), random_specs(random.Random(seed), 200)
    assert desk.client(1).batch(*specs) is None
    for tasks in (desk.cluster.tasks, desk.restarted().cluster.tasks):
        for spec in specs:
            task, result = tasks[spec.key], tasks[spec.key].result
            literal = Literal(result.size, result.checksum) if result.literal else None
            fields = task.name, 0, [dep.key for dep in task.deps], task.payload, result.uses
            assert TaskSpec(task.key, *fields, task.steps, task.options, literal) == spec


def test_just_what_msgspec_refuses_is_refused():
    rng, refused = random.Random(0), 0
    for _ in range(3_000):
        rows = decode(encode(random_specs(rng, 3)))
        row, at = rng.choice(rows), rng.randrange(12)
        row[at : rng.choice([at + 1, at + 1, 99])] = rng.sample(ODD, rng.choice([0, 1, 1]))
        packed = bytearray(encode(rows))
        if rng.random() < 0.3:
            packed[rng.randrange(min(len(packed), 60))] = rng.randrange(256)
        try:
            raw = decode(packed, type=msgspec.Raw)
        except msgspec.DecodeError:
            continue  # and so is its whole frame
        specs = Specs(PackedSubmit(1, 1, "job", 0, ["group"], raw, []))
        try:
            keys = [spec.key for spec in decode(packed, type=list[TaskSpec])]
        except (msgspec.DecodeError, ValueError):
            keys, refused = None, refused + 1
        assert (None if specs.fault else list(specs.keys)) == keys
    assert 500 < refused < 2_500


def test_a_wrong_field_is_named_and_spoils_only_its_batch():
    ann = Desk().client(1)
    wrong = ann.spec(uses=-1)
    assert "[0][5]" in ann.change(Submit, 1, "job", 0, ["group"], [wrong], [])
    assert ann.batch(ann.spec()) is None
