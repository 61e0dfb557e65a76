import operator
import pickle
import random
import subprocess
import sys
import threading
from collections import namedtuple
from functools import partial

import dask
import numpy as np
import pytest
from dask.task_spec import Alias, DataNode, GraphNode, List, Task, TaskRef

from slackwater import program
from slackwater.config.limits import MAX_BATCH_TASKS
from slackwater.graph import GraphError, compile_calls, compile_graph, compile_literals
from slackwater.graph.fusion import MAX_CHAIN_STEPS
from slackwater.protocol.clients import Options

Point = namedtuple("Point", "x y")


def mix(*args, **kwargs):
    return hash(repr((args, kwargs))) % 1_000_003


def echo(*args, **kwargs):
    return args, kwargs


def call(key, *needs):
    return Task(key, mix, key, *map(TaskRef, needs))


def graph_of(*tasks):
    return {task.key: task for task in tasks}


def random_graph(rng, size):
    graph = {}
    for i in range(size):
        key, keys = ("n", i), list(graph)
        pools = [keys[-1:], keys[-1:], keys[-5:], keys[:2], keys]
        needs = [rng.choice(rng.choice(pools)) for _ in range(rng.randrange(4) if keys else 0)]
        refs = [TaskRef(need) for need in needs]
        inner = Task("inner", mix, *refs)
        graph[key] = rng.choice(
            [
                *[call(key, *needs)] * 6,
                DataNode(key, [i, "text"]),
                Alias(key, needs[0]) if needs else f"data-{i}",
                (mix, i, needs, (mix, *needs), {"plain": i}),
                [*needs, "end"],
                Task(key, mix, List(*refs, 1), nested=Task(None, mix, *refs)),
                Task.fuse(inner, Task(key, mix, inner.ref(), *refs[:1])),
            ]
        )
    return dict(rng.sample(list(graph.items()), size))


@pytest.mark.parametrize("seed", range(60))
def test_random_graphs_match_dask(machine, seed):
    rng = random.Random(seed)
    graph = random_graph(rng, rng.choice([1, 3, 10, 60, 700]))
    keys = rng.sample(list(graph), rng.choice([1, 1 + len(graph) // 8, len(graph)]))
    assert machine.get(graph, keys) == dask.get(graph, keys)
    for task in machine.tasks:
        assert task.uses == sum(task.key in other.deps for other in machine.tasks)


def test_nothing_wanted(machine):
    assert machine.get({}, []) == machine.get({"a": (mix,)}, []) == ()


def test_chains_fuse_across_widely_shared_inputs(machine):
    graph = graph_of(call("table"), call("total", *[("stats", i) for i in range(20)]))
    for i in range(20):
        graph |= graph_of(
            call(("load", i)),
            call(("decode", i), ("load", i), "table"),
            call(("stats", i), ("decode", i), "table"),
            call(("score", i), ("decode", i), "total"),
        )
    keys = [("score", i) for i in range(20)]
    assert machine.get(graph, keys) == dask.get(graph, keys)
    assert machine.chains()[:3] == [["table"], ["('load', 0)", "('decode', 0)"], ["('stats', 0)"]]
    assert machine.batches[0].groups == ["table", "load+decode", "stats", "total", "score"]


def test_chains_are_capped_and_stop_at_outputs(machine):
    graph = graph_of(call("s-0"), *[call(f"s-{i + 1}", f"s-{i}") for i in range(5000)])
    machine.get(graph, ["s-5000", "s-4997"])
    assert max(map(len, machine.chains())) == MAX_CHAIN_STEPS
    assert machine.chains()[-1] == ["s-4998", "s-4999", "s-5000"]


def test_aliases_and_unneeded_keys_cost_nothing(machine):
    graph = {"a": (mix,), "b": "a", "c": Alias("c", "b"), "spare": call("spare", "absent")}
    assert machine.get(graph, ["c"]) == (mix(),)
    assert len(machine.tasks) == 1
    assert compile_graph(graph, ["c", "a"], machine.reserve, gather=True).steps == 1
    assert machine.get(graph, ["c", "a"]) == (mix(), mix())
    assert compile_graph(graph, ["c", "a"], machine.reserve).steps == 2  # a copy for the repeat


def test_batches_are_lazy_and_grow(machine):
    graph = graph_of(*[call(("x", i)) for i in range(7000)])
    graph["last"] = Task("last", mix, threading.Lock())
    batches = compile_graph(graph, list(graph), machine.reserve).batches()
    sizes = [len(next(batches).tasks) for _ in range(6)]
    assert sizes[0] < 200 and sizes[-1] == MAX_BATCH_TASKS
    with pytest.raises(pickle.PicklingError, match=r"task last .*lock"):
        list(batches)


@pytest.mark.parametrize(
    ("graph", "message"),
    [
        (graph_of(call("a", "b"), call("b", "c"), call("c", "b")), "'b' needs 'c' needs 'b'"),
        (graph_of(call("a", "b"), call("b", "a")), "cycle: 'a' needs 'b' needs 'a'"),
        (graph_of(call("a", "a")), "cycle: 'a' needs 'a'"),
        ({"a": "b", "b": "c", "c": "b"}, "cycle of aliases"),
        (graph_of(call("a", "b")), "no key 'b', which 'a' needs"),
        ({"a": Alias("a")}, "no key 'a'"),
        ({"b": 1}, "no key 'a', which was asked for"),
    ],
)
def test_unsound_graphs_are_refused_before_any_batch(machine, graph, message):
    with pytest.raises(GraphError, match=message):
        compile_graph(graph, ["a"], machine.reserve)


def test_handles_are_found_wherever_they_are(machine):
    one, two = machine.handle("x", 1), machine.handle("x", 2)
    graph = {
        "x": 100,
        "same": one,
        "legacy": (echo, "x", one, [two, "same"], {"k": two}),
        "modern": Task("modern", echo, [{"deep": (one, {two})}], p=Point(one, TaskRef)),
        "data": DataNode("data", [one, two]),
        "bare": Task("bare", operator.neg, TaskRef("elsewhere")),
    }
    assert machine.get(graph, list(graph), known={"elsewhere": two}) == (
        100,
        1,
        ((100, 1, [2, 1], {"k": 2}), {}),
        (([{"deep": (1, {2})}],), {"p": Point(1, TaskRef)}),
        [1, 2],
        -2,
    )
    assert compile_graph(graph, ["same"], machine.reserve).existing == {"same": one}


def test_a_handle_inside_an_object_is_refused(machine):
    function = partial(mix, machine.handle("x", 1))
    with pytest.raises(pickle.PicklingError, match="future 'x' is inside another object"):
        machine.get({"a": (function,)}, "a")


def test_a_large_shared_argument_is_sent_once(machine):
    table = np.arange(100_000)
    graph = {("x", i): Task(("x", i), np.take, table, i) for i in range(300)}
    assert machine.get(graph, list(graph)) == tuple(range(300))
    assert sum(len(batch.uploads) for batch in machine.batches) == 1
    assert max(len(task.payload) for task in machine.tasks) < 300


def test_a_large_function_is_sent_once(machine):
    text = "x" * 10_000
    calls = [(f"f-{i}", (i,), {}) for i in range(300)]
    results = machine.run(compile_calls(lambda i: len(text) + i, calls, machine.reserve))
    assert results["f-299"] == 10_299
    assert sum(task.literal is not None for task in machine.tasks) == 1


@pytest.mark.parametrize(("count", "size"), [(600, 3000), (2500, 5000)])
def test_a_task_with_very_many_arguments_stays_within_the_limits(machine, count, size):
    parts = [random.Random(i).randbytes(size) for i in range(count)]
    graph = graph_of(call("first"), Task("all", mix, TaskRef("first"), *parts))
    assert machine.get(graph, ["first", "all"]) == dask.get(graph, ["first", "all"])


def test_calls_and_literals(machine):
    handle = machine.handle("h", 5)
    calls = [("a", (1, [handle]), {"k": handle}), (("b", 2), ((len, "a"), TaskRef("z")), {})]
    results = machine.run(compile_calls(echo, calls, machine.reserve, Options(retries=2)))
    assert results == {"a": ((1, [5]), {"k": 5}), ("b", 2): (((len, "a"), TaskRef("z")), {})}
    assert [task.options.retries for task in machine.tasks] == [2, 2]
    for value in (None, b"x" * 100_000):
        assert machine.run(compile_literals([("v", value)], machine.reserve)) == {"v": value}


def test_a_retry_gets_fresh_arguments(machine):
    def spoil(items, seen):
        seen.extend(items)
        return seen

    graph = {"a": (range, 3), "b": Task("b", spoil, TaskRef("a"), [9])}
    (batch,) = compile_graph(graph, ["b"], machine.reserve).batches()
    first, second = program.load(batch.tasks[0].payload)
    carried = first.run(None, {})
    assert second.run(carried, {}) == second.run(carried, {}) == [9, 0, 1, 2]


def test_other_classes_of_node_run_themselves(machine):
    class Doubling(GraphNode):
        def __init__(self, key, source):
            self.key, self.source, self._dependencies = key, source, frozenset([source])

        def __call__(self, values):
            return 2 * values[self.source]

    assert machine.get({"a": (abs, -4), "b": Doubling("b", "a")}, "b") == 8


def test_plain_and_fused_tasks_run_without_dask(machine):
    inner = Task("inner", sum, List(TaskRef("a"), 2))
    graph = {"a": (abs, -1), "b": Task.fuse(inner, Task("b", round, inner.ref(), ndigits=1))}
    (batch,) = compile_graph(graph, ["b"], machine.reserve).batches()
    script = """
import sys
from slackwater import program
value = None
for step in program.load(sys.stdin.buffer.read()):
    value = step.run(value, {})
print(value, {"dask", "numpy"} & set(sys.modules))
"""
    output = subprocess.check_output([sys.executable, "-c", script], input=batch.tasks[0].payload)
    assert output == b"3 set()\n"


def test_any_key_can_be_named(machine):
    keys = ["\udc80", "é" * 5000, 7, 2.5, (), ("a", (1, "b")), ""]
    graph = {key: Task(key, abs, -n) for n, key in enumerate(keys)}
    assert machine.get(graph, keys) == tuple(range(len(keys)))
