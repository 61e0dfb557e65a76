"""A result that owns no file is an ordinary one, whatever its class could delete."""

import os

import pytest

from slackwater import wait


def bug(reason):
    failing = pytest.param(True, marks=pytest.mark.xfail(strict=True, reason=reason))
    return pytest.mark.parametrize("has_del", [False, failing])


def model_class(has_del):
    class Model:
        def __init__(self, number):
            self.number, self.scratch, self.seen = number, None, []

        def close(self):
            if self.scratch:
                os.unlink(self.scratch)

    if has_del:
        Model.__del__ = lambda self: self.close()
    return Model


@bug("each is pinned to its process")
def test_a_task_takes_two_from_different_workers(fleet, has_del):
    client, model = fleet.start(2), model_class(has_del)
    models = [client.submit(model, at + 1, workers=[f"w{at}"]) for at in range(2)]
    assert client.submit(lambda a, b: a.number + b.number, *models).result(60) == 3


@bug("tasks are given the original")
def test_a_task_changes_only_its_own_view(fleet, has_del):
    client = fleet.start(1)
    model = client.submit(model_class(has_del), 1)

    def note(model, item):
        model.seen.append(item)
        return list(model.seen)

    assert [client.submit(note, model, at).result(60) for at in range(3)] == [[0], [1], [2]]


@bug("its stub holds a random mark, so it diverges")
def test_it_is_made_again_when_its_worker_is_lost(fleet, has_del):
    client = fleet.start(2)
    model = client.submit(model_class(has_del), 1, workers=["w0"], allow_other_workers=True)
    wait(model)
    assert client.submit(lambda each: each.number, model, workers=["w0"]).result(60) == 1
    fleet.kill("w0")
    assert client.submit(lambda each: each.number + 1, model).result(60) == 2
