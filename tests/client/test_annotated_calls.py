"""`dask.annotate` around plain calls gives the options that their arguments would."""

from unittest.mock import Mock

import dask
import pytest

from slackwater.client import calls, work
from slackwater.client.calls import Calling

WAYS = {
    "submit": lambda client, **given: client.submit(abs, 1, **given),
    "map": lambda client, **given: client.map(abs, [1], **given),
    "executor": lambda client, **given: client.get_executor(**given)(abs, (1,), {}),
    "actor": lambda client, **given: client.submit(dict, actor=True, **given),
    "gang": lambda client, **given: client.map_together(abs, [1], **given),
}


@pytest.fixture
def sent(monkeypatch):
    """Runs a use of a client that has no cluster, and gives the options of each call."""
    found = []

    def submit_calls(client, function, some, options):
        found.extend([options] * len(some))
        return [Mock()]

    def submit_map(client, function, parts):
        return [submit_calls(client, function, *each) for each in parts]

    def run(use, **given):
        found.clear()
        use(client, **given)
        return list(found)

    monkeypatch.setattr(work, "submit_calls", submit_calls)
    monkeypatch.setattr(work, "submit_map", submit_map)
    monkeypatch.setattr(calls, "ClientExecutor", lambda submit: submit)
    client = object.__new__(Calling)
    client._uploaded, client.kits = {}, Mock(current=bytes)
    return run


@pytest.mark.parametrize("way", WAYS)
def test_annotations_apply_unless_an_argument_is_given(sent, way):
    with dask.annotate(resources={"DB": 1}, workers=["a"], retries=2, priority=3):
        annotated, given = sent(WAYS[way])[0], sent(WAYS[way], workers=["b"])[0]
    assert (annotated.resources, annotated.workers, annotated.priority) == ({"DB": 1}, ["a"], 3)
    assert annotated.retries == (0 if way in ("actor", "gang") else 2)
    assert (given.resources, given.workers) == ({"DB": 1}, ["b"])


def test_an_annotation_may_be_a_function_of_the_key(sent):
    with dask.annotate(workers=lambda key: key[0], retries=2):
        found = sent(lambda client: client.map(abs, range(3), key=["a1", "a2", "b1"], retries=0))
    assert [(each.workers, each.retries) for each in found] == [(["a"], 0), (["a"], 0), (["b"], 0)]
