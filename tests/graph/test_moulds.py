"""A payload that is cast from a mould loads as what the encoder would have written."""

import gc
import math
import pickle
import random
import uuid

import numpy as np
import pytest
from dask.task_spec import Alias, DataNode, Task, TaskRef
from msgspec.structs import astuple

from slackwater.dask_compat.private import Dict, List, Tuple
from slackwater.graph import compile_calls, compile_graph, moulds
from slackwater.graph.batch import BATCH_BYTES
from slackwater.graph.encoding import Encoder

PLAIN = [
    *(0, 1, 255, 256, -1, 2**31 - 1, 2**31, -(2**31) - 1, 2**63 - 1, -(2**63), True, False, None),
    *(0.0, -0.0, 1.5, math.inf, "", "a", "é" * 200, "x" * 256, slice(None), slice(1, -2.5, 3)),
    *((), (1,), (1, "a", slice(2), None), tuple(range(8))),
]
AWKWARD = [
    *(2**63, 1j, math.nan, np.nan, (math.nan,), "\ud800", "x" * 257, b"bytes", slice("a")),
    *(((1,),), tuple(range(9)), [1, 2], {}, {"a": 1}, np.int64(3), bytes(5_000), range(3)),
]
KEYS = [
    lambda layer, at: (f"step{layer}", at),
    lambda layer, at: ("step", f"part{layer}", at, -at, at - 0.9),
    lambda layer, at: (f"it's\\\n\"{layer}", at),
    lambda layer, at: (f"é{layer}", at),
    lambda layer, at: (f"x{layer}", at, "é" * (at % 2)),
    lambda layer, at: (f"x{layer}" * 120, at * 10**12),
    lambda layer, at: f"call-{uuid.UUID(int=hash((layer, at)) ** 2)}",
    lambda layer, at: f"a-{['b', 'c', 'deadbeef', 'b1', 'é'][at % 5]}-{layer}-{at}",
    lambda layer, at: f"a-{layer}-{at}-" + "é" * (at % 2),
    lambda layer, at: (f"alone{layer}-{at}",),
    lambda layer, at: 1_000 * (layer + 1) + at,
]


def shown(*args, **kwargs):
    return hash(ascii((args, kwargs)))


def varying(rng, handles, keys, depth=0):
    """A function that gives one argument of each of many similar tasks."""
    fixed, some = rng.choice(PLAIN + AWKWARD), [rng.choice(handles)]
    kinds = [
        lambda: rng.choice(PLAIN),
        lambda: rng.choice(PLAIN + AWKWARD),
        lambda: fixed,
        lambda: rng.choice(handles),
        lambda: some,
    ]
    if keys:
        inner = [varying(rng, handles, keys, depth + 1) for _ in range(2 * (depth < 2))]
        kinds += [
            lambda: TaskRef(rng.choice(keys)),
            lambda: Alias(rng.choice(keys)),
            lambda: DataNode(None, rng.choice([*PLAIN, *handles, fixed])),
            lambda: rng.choice([List, Tuple])(0, *(each() for each in inner)),
            lambda: Dict({str(at): each() for at, each in enumerate(inner)}),
            lambda: Task(None, shown, **{rng.choice("ab"): each() for each in inner}),
        ]
    return rng.choice(kinds)


def graph_batches(rng, machine, handles):
    graph = {"data": [1, "two"], "number": DataNode("number", 5), "future": handles[0]}
    graph["alias"], previous = Alias("alias", "future"), None
    for layer in range(6):
        arguments = [varying(rng, handles, [*graph][: rng.choice([4, 99])]) for _ in range(2)]
        key_for = rng.choice([KEYS[0], rng.choice(KEYS)])
        keys = [key_for(layer, at) for at in range(30)]
        for at, key in enumerate(keys):
            carried = [TaskRef(previous[at])] if previous else []
            graph[key] = Task(key, shown, *carried, *(each() for each in arguments))
        previous = keys
    return compile_graph(graph, previous, machine.reserve).batches()


def call_batches(rng, machine, handles):
    arguments, key_for = [varying(rng, handles, []) for _ in range(3)], rng.choice(KEYS)
    keywords = {"given": arguments.pop()()}
    calls = [(key_for(0, at), tuple(each() for each in arguments), keywords) for at in range(60)]
    return compile_calls(shown, calls, machine.reserve)


@pytest.mark.parametrize("batches", [graph_batches, call_batches])
def test_random_tasks_are_the_same_without_moulds(machine, monkeypatch, batches):
    def encoded(seed, worth):
        monkeypatch.setattr(moulds, "WORTH_A_MOULD", worth)
        fresh = type(machine)()
        handles = [fresh.handle(f"future-{at}", at) for at in range(4)]
        values = fresh.run(batches(random.Random(seed), fresh, handles))
        for batch in fresh.batches:
            for task in batch.tasks:
                task.payload = task.payload if task.literal else pickle.loads(task.payload)
                yield ascii((task, batch.groups[task.group]))
        yield values

    written, add_task, casts = [], Encoder.add_task, 0
    monkeypatch.setattr(Encoder, "add_task", lambda *given: written.append(1) or add_task(*given))
    for seed in range(60):
        written.clear()
        with_moulds, uncast = list(encoded(seed, 1)), len(written)
        assert with_moulds == list(encoded(seed, math.inf)), seed
        casts += len(written) - 2 * uncast
    assert casts > 1_000


def test_a_run_of_cast_tasks_ends_with_its_batchs_bytes(machine):
    graph = {("x", at): Task(("x", at), shown, *["text" * 64] * 40) for at in range(1_000)}
    batches = list(compile_graph(graph, list(graph), machine.reserve).batches())
    sizes = [sum(len(task.payload) for task in batch.tasks) for batch in batches]
    assert BATCH_BYTES <= max(sizes) < BATCH_BYTES + moulds.MOST_FILLING


@pytest.mark.parametrize("count", [100, 200, 600])
@pytest.mark.parametrize("kind", ["futures", "text"])
def test_calls_with_more_than_an_outline_holds(machine, count, kind):
    handles = [machine.handle(at, str(at)) for at in range(count)]
    given = handles if kind == "futures" else ["x" * 256] * count
    calls = [(("call", at), (*given, at), {}) for at in range(5)]
    values = machine.run(compile_calls(lambda *each: each, calls, machine.reserve))
    expected = list(map(str, range(count))) if kind == "futures" else given
    assert list(values.values()) == [(*expected, at) for at in range(5)]


def test_cast_tasks_bring_no_full_collection_nearer(machine):
    """One would walk the user's whole graph."""
    graph = {("x", at): Task(("x", at), shown, at) for at in range(3_000)}
    compiled = compile_graph(graph, list(graph), machine.reserve)
    tasks = [task for batch in compiled.batches() for task in batch.tasks]
    assert sum(gc.is_tracked(part) for task in tasks for part in (task, *astuple(task))) < 20
