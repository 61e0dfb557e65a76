"""A partition's generator changes one object and yields it again, and its user looks at once."""

import io

import dask.bag as db
import numpy as np
import pytest


def text_buffers(_):
    buffer = io.StringIO()
    for index in range(4):
        buffer.seek(0)
        buffer.write(str(index))
        yield buffer


def records(_):
    block = np.zeros(1, [("a", int)])
    for index in range(4):
        block["a"] = index
        yield block[0]


class Model:
    def __call__(self):
        return self.weight


def models(_):
    model = Model()
    for model.weight in range(4):
        yield model


def views(_):
    table = {}
    for index in range(4):
        table[index] = None
        yield table.keys()


def lists(_):
    row = [None]
    for row[0] in range(4):
        yield row


@pytest.mark.parametrize(
    ("items", "look"),
    [
        (lists, lambda each: each[0]),
        (text_buffers, lambda each: int(each.getvalue())),
        (records, lambda each: int(each["a"])),
        (models, lambda each: each()),
        (views, max),
    ],
    ids=["list", "text buffer", "record", "callable", "view of a dict"],
)
def test_each_item_is_seen_as_it_was_yielded(fleet, items, look):
    fleet.start(workers=1, cap="512MiB")
    with fleet.client(set_as_default=True):
        bag = db.range(1, npartitions=1).map_partitions(items)
        seen = bag.map(lambda item, _: look(item), db.range(4, npartitions=1))
        assert seen.compute() == seen.compute(scheduler="sync") == [0, 1, 2, 3]
