"""A client with no native library reads what workers write, and the other way round."""

import pytest

from slackwater.serialization import deserialize, native, records, serialize, set_tables
from tests.serialization.test_records import described, graph
from tests.serialization.test_sets import random_sets


def read_plainly(stored, monkeypatch):
    with monkeypatch.context() as patch:
        patch.setattr(native, "IS_PRESENT", False)
        return deserialize(memoryview(stored))


def test_records_are_read_as_the_library_reads_them(monkeypatch):
    monkeypatch.setattr(records, "LEAST_OBJECTS", 0)
    for seed in range(300):
        stored = serialize(graph(seed)).tobytes()
        plainly, natively = read_plainly(stored, monkeypatch), deserialize(memoryview(stored))
        assert described(plainly, {}) == described(natively, {}), seed


@pytest.mark.parametrize("seed", range(3))
def test_sets_keep_their_order_both_ways(seed, monkeypatch):
    originals = [*random_sets(seed)]
    tables = list(map(set_tables.table_of, originals))
    copies = read_plainly(serialize(originals).tobytes(), monkeypatch)
    monkeypatch.setattr(native, "IS_PRESENT", False)
    assert list(map(set_tables.table_of, originals)) == tables and any(tables)
    for pair in zip(originals, copies, strict=True):
        for each in pair if type(pair[0]) is set else ():
            each.update(range(0, 70, 7))
            each.pop()
        assert repr(pair[0]) == repr(pair[1]) and pair[0] == pair[1]
