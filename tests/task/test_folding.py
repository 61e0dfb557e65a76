"""A folded pickle loads what the pickle does, and two loads share nothing that can change."""

import collections
import functools
import json
import operator
import pickle
import random

import numpy as np
import pytest

from slackwater import program
from slackwater.serialization import deserialize, serialize
from slackwater.system.folding import Folded

LEAVES = [None, True, 3, 1 << 70, -0.0, "text", "é" * 300, b"bytes", (), np.sum, operator.add, dict]
DTYPES = ["<f8", ">i4", "O", "U3", "M8[s]", [("a", "f4")], np.dtype("f8", metadata={"a": []})]


def random_value(rng, made, depth=0):
    if depth > 3 or (depth and rng.random() < 0.3):
        return rng.choice(made if made and rng.random() < 0.4 else LEAVES)
    items = [random_value(rng, made, depth + 1) for _ in range(rng.randrange(6))]
    value = rng.choice(
        [
            items,
            tuple(items),
            dict(enumerate(items)),
            collections.OrderedDict(enumerate(items)),
            functools.partial(np.sum, *items, axis=(0,)),
            bytearray(b"abc"),
            np.arange(3),
            np.dtype(rng.choice(DTYPES[:3] * 9 + DTYPES)),
        ]
    )
    if value is items and rng.random() < 0.3:
        items.append(value := (items, 1))
    made.append(value)
    return value


def spoil(value, seen):
    if id(value) in seen:
        return
    seen[id(value)] = value
    if isinstance(value, functools.partial):
        spoil([value.args, value.keywords, vars(value)], seen)
    elif isinstance(value, list | tuple | dict):
        for each in list(value.values() if isinstance(value, dict) else value):
            spoil(each, seen)
    if isinstance(value, list | bytearray):
        value.append(1)
    elif isinstance(value, dict | np.ndarray):
        value[0] = 9
    elif isinstance(value, np.dtype) and value.names:
        value.names = ("b",)
    elif isinstance(value, np.dtype) and value.metadata:
        value.metadata["a"].append(1)


def run(expression):
    [step] = program.load(pickle.dumps([("step", (), expression)]))
    return step.run(None, {})


def test_random_arguments_load_to_the_same_bytes_whatever_tasks_did_to_them():
    rng, folded = random.Random(1), 0
    for _ in range(150):
        data = serialize(random_value(rng, [])).tobytes()
        expected = serialize([deserialize(memoryview(bytearray(data))) for _ in "ab"]).tobytes()
        for _ in range(program.FOLD_AFTER // 2 + 4):
            value = run((program.LIST, (program.FRESH, data), (program.FRESH, data)))
            assert serialize(value).tobytes() == expected
            spoil(value, {})
        folded += isinstance(program._folded[data], Folded)
    assert folded > 100


def test_a_patched_module_is_seen(monkeypatch):
    expression = program.FRESH, serialize(functools.partial(json.dumps, 1)).tobytes()
    assert {run(expression)() for _ in range(program.FOLD_AFTER + 3)} == {"1"}
    monkeypatch.setattr(json, "dumps", float)
    assert run(expression)() == 1.0


def test_a_pickle_with_buffers_is_refused():
    with pytest.raises(ValueError, match="NEXT_BUFFER"):
        Folded(pickle.dumps(np.arange(9), 5, buffer_callback=lambda _: False))
