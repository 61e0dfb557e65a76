"""A task with very many inputs takes them in packs."""

import pytest
from dask.task_spec import Task, TaskRef

from slackwater.client import work
from slackwater.graph import encoding
from slackwater.graph.calls import compile_calls
from tests.deploy.processes import eventually


@pytest.fixture
def packs_of_four(monkeypatch):
    monkeypatch.setattr(encoding, "MOST_UNPACKED", 8)
    monkeypatch.setattr(encoding, "PACK_INPUTS", 4)


def given(*arguments, **keywords):
    return arguments, keywords


def test_200_000_futures_reach_their_task_as_a_few_hundred_inputs(machine):
    handles = [encoding.Handle(at, at) for at in range(200_000)]
    batches = compile_calls(len, [("all", (handles,), {})], machine.reserve)
    tasks = [task for batch in batches for task in batch.tasks]
    assert max(len(task.deps) for task in tasks) <= encoding.PACK_INPUTS
    assert len(tasks) < 200


def test_packed_inputs_keep_their_places_and_repeats_are_one_object(machine, packs_of_four):
    parts = [machine.handle(at, [at]) for at in range(11)]
    call = "all", (parts[::-1], parts[3], bytes(9_000)), {"named": {"x": parts[9]}}
    (values, again, large), named = machine.run(compile_calls(given, [call], machine.reserve))[
        "all"
    ]
    assert values == [[at] for at in reversed(range(11))]
    assert again is values[7] and named["named"]["x"] is values[1] and large == bytes(9_000)
    assert max(len(task.deps) for task in machine.tasks) == 4


def test_each_step_of_a_chain_finds_its_packed_inputs(machine, packs_of_four):
    parts = [machine.handle(at, at) for at in range(12)]
    graph = {"a": Task("a", given, *parts[:10]), "b": Task("b", given, TaskRef("a"), *parts[9:])}
    assert machine.get(graph, "b") == (((tuple(range(10)), {}), 9, 10, 11), {})
    assert ["a", "b"] in machine.chains()


def test_an_inputs_error_comes_through_its_pack(client, packs_of_four):
    assert client.submit(sum, client.map(abs, range(-20, 0))).result() == 210
    with pytest.raises(ZeroDivisionError):
        client.submit(sum, client.map(divmod, range(20), range(-9, 11))).result()


def test_a_task_may_take_over_a_million_inputs(machine):
    handles = [encoding.Handle(at, at) for at in range(1_000_001)]
    batches = compile_calls(len, [("all", (handles,), {})], machine.reserve)
    assert sum(len(task.deps) for batch in batches for task in batch.tasks) > len(handles)


def test_inputs_that_take_several_messages_to_release_all_go(fleet, monkeypatch):
    monkeypatch.setattr(work, "KEYS_PER_MESSAGE", 10)
    client = fleet.start(workers=1)
    graph = {("part", at): Task(("part", at), abs, -at) for at in range(600)}
    graph["all"] = Task("all", max, *map(TaskRef, graph))
    assert client.get(graph, "all") == 599
    eventually(lambda: not client.ask("status")["tasks"])
