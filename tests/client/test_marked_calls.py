"""What the scheduler is told of calls that are made under an annotation."""

import dask
import pytest

from slackwater.client.work import Job
from slackwater.graph import GraphError


@pytest.fixture
def sent(monkeypatch):
    send, options = Job._send, []

    def noting(job, batch, *args):
        options.extend(task.options for task in batch.tasks)
        send(job, batch, *args)

    monkeypatch.setattr(Job, "_send", noting)
    return options


@pytest.mark.parametrize("mark", ["once", "repeatable"])
def test_calls_take_marks_and_leave_keywords_to_the_function(client, sent, mark):
    with dask.annotate(**{mark: True}):
        futures = [client.submit(dict, once=1), *client.map(dict, [{}], repeatable=2)]
        executed = client.get_executor().submit(dict, once=3)
    assert client.gather(futures) == [{"once": 1}, {"repeatable": 2}]
    assert executed.result() == {"once": 3}
    assert [getattr(options, mark) for options in sent] == [True] * 3


def test_a_marked_call_does_not_share_an_unmarked_ones_run(client, sent):
    plain = client.submit(abs, -38)
    with dask.annotate(once=True):
        marked, again = client.submit(abs, -38), client.submit(abs, -38)
    assert plain.key != marked.key == again.key
    assert [bool(options and options.once) for options in sent] == [False, True]


def test_a_call_that_runs_once_cannot_have_retries(client):
    with dask.annotate(once=True), pytest.raises(GraphError, match="can't have 'retries'"):
        client.submit(abs, -1, retries=1)
