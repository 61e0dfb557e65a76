"""Whatever can't be taken back is counted where a worker looks before it restarts a task."""

import logging

import dask
import dask.bag as db
import pytest

from slackwater import Queue, Variable, get_client
from slackwater.system import writes
from tests.cluster.rig import Rig


@pytest.fixture(scope="module")
def rig():
    with Rig(1, slots=2) as rig:
        yield rig


def takes_an_item(_):
    Queue("items").get()


def sets_a_variable(_):
    Variable("latest").set(1)


def submits_a_once_task(_):
    with dask.annotate(once=True):
        get_client().submit(abs, 1).result()


def submits_a_writer(folder):
    db.from_sequence(["row"]).to_textfiles(f"{folder}/*.txt", scheduler=get_client().get)


def submits_a_plain_task(_):
    get_client().submit(abs, 2).result()


@pytest.mark.parametrize(
    "act",
    [takes_an_item, sets_a_variable, submits_a_once_task, submits_a_writer, submits_a_plain_task],
)
def test_the_page_counts_it(rig, tmp_path, act):
    def count():
        act(tmp_path)
        return writes.page.effects

    Queue("items", rig.client).put(1)
    assert bool(rig.client.submit(count, pure=False).result(120)) != (act is submits_a_plain_task)


@pytest.mark.parametrize("is_log", [False, True])
def test_so_it_does_a_row_in_a_file_that_is_still_open(rig, tmp_path, is_log):
    def count():
        handler = logging.FileHandler(tmp_path / "rows")
        if is_log:
            handler.emit(logging.makeLogRecord({"msg": "line"}))
        else:
            print("row", file=handler.stream, flush=True)
        return writes.page.is_changing

    assert bool(rig.client.submit(count).result(120)) != is_log
