from itertools import count

from slackwater.graph.filling import BATCH_PIECES, Filler


def test_a_batch_of_wide_exchanges_is_full_long_before_its_bytes_are():
    filler, keys, width = Filler(lambda _: 0), count(1, 1_000), list(range(500))
    while not filler.full:
        filler.add_exchange(next(keys), "shuffle", "shuffle", width, width, None)
    (batch,) = filler.flush(last=False)
    assert sum(len(each.deps) + len(each.sections) for each in batch.tasks) == BATCH_PIECES
    assert not filler.full
