"""A rechunk sends only what is sliced from it, and that changes no byte."""

import random

import dask
import dask.array as da
import numpy as np
import pytest

from slackwater.exchange import arrays, steps
from slackwater.graph.crops import Crops, _picked

BLOCKS = [
    np.asarray,
    np.asarray,
    np.asfortranarray,
    lambda block: np.ma.masked_less(block, 0.1) if block.sum() % 1 < 0.2 else block,
    lambda block: block.astype("f4") if block.sum() % 1 < 0.5 else block,
]
SHAPE = 24, 30, 3


@pytest.fixture
def sent(machine, monkeypatch):
    """The sizes of the blocks that exchanges have made."""
    sizes, to_block = [], steps.to_block

    def noting(*arguments):
        sizes.append(len(block := to_block(*arguments)))
        return block

    monkeypatch.setattr(steps, "to_block", noting)
    with dask.config.set(scheduler=machine.get):
        yield sizes


def random_job(seed):
    rng = random.Random(seed)

    def pick(length, may_list):
        start, stop = sorted(rng.sample(range(length), 2))
        picks = [slice(None), slice(start, stop), slice(stop), slice(stop, start, -2), start]
        return rng.choice(picks + [[stop, start, start]] * may_list)

    def sliced(x):
        listed = rng.randrange(6)
        index = [pick(length, axis == listed) for axis, length in enumerate(SHAPE)]
        return x[(*index, *[None] * (listed == 5))]

    old = rng.choice([1, 2, 5]), rng.choice([15, 17, 30]), 3
    x = da.random.default_rng(seed).random(SHAPE, chunks=old)
    x = x.map_blocks(rng.choice(BLOCKS), meta=x._meta)
    new = rng.choice([13, 24]), rng.choice([2, 3, 4]), rng.choice([2, 3])
    x = x.rechunk(new, threshold=rng.choice([1, 99]), block_size_limit=rng.choice([4000, 10**8]))
    part = sliced(x)
    others = [[], [], [part.sum()], [sliced(x)], [x.blocks[0, 0].sum()], [x]]
    return [rng.choice([part, part.sum(), dask.delayed(abs)(part)]), *rng.choice(others)]


def test_random_jobs_have_the_same_bytes_without(sent, monkeypatch):
    def run(job):
        sent.clear()
        values = dask.compute(*job)
        return [(type(v), v.dtype, v.shape, np.ma.filled(v).tobytes()) for v in values], sum(sent)

    jobs = list(map(random_job, range(24)))
    answers, sizes = zip(*map(run, jobs), strict=True)
    monkeypatch.setattr(Crops, "narrowed", lambda *_: {})
    plain_answers, plain_sizes = zip(*map(run, jobs), strict=True)
    assert answers == plain_answers
    assert sum(np.less(sizes, plain_sizes)) > 8


@pytest.mark.parametrize("passed", [False, True], ids=["computed", "passed to a call"])
def test_the_first_days_of_series_are_all_that_is_sent(sent, passed):
    days = np.arange(60 * 40 * 500.0).reshape(60, 40, 500)
    tiles = da.from_array(days, chunks=(5, 20, 500)).map_blocks(np.negative)
    first = abs(tiles.rechunk((60, 3, 500))[:2]).sum(axis=(1, 2))
    job = dask.delayed(np.copy)(first) if passed else first
    assert job.compute().tolist() == days[:2].sum(axis=(1, 2)).tolist()
    assert days[:2].nbytes < sum(sent) < 1.2 * days[:2].nbytes


def test_a_short_block_never_brings_in_what_was_not_sent(sent):
    def shorten(block, block_id=None):
        return block if block_id[0] else block[1:]

    x = da.ones((60, 40), chunks=(5, 40)).map_blocks(shorten, meta=np.empty((0, 0)))
    with pytest.raises(ValueError, match="shorter than its array's chunks"):
        x.rechunk((60, 2))[:8].compute()


def test_a_block_that_is_itself_wanted_is_whole(sent, machine):
    x = da.ones((60, 40), chunks=(5, 40)).rechunk((60, 2))
    first = x[:2]
    block, _ = machine.get(first.dask, [(x.name, 0, 3), first.__dask_keys__()])
    assert sent and block.all()


def test_what_lies_outside_a_crop_is_the_same_each_time(monkeypatch):
    rows = arrays.cut(np.ones(8), (8, 0, ((8, 1),), 0, 1), crop=((2, 4),))
    section = steps.section(steps.meet(1, rows), 0)
    runs = steps.join(list, section)
    monkeypatch.setattr(np, "empty", lambda shape, dtype: np.zeros(shape, dtype) + 7)
    assert arrays.join(runs, ((8, 1),), crop=((2, 4),)).tolist() == [0, 0, 1, 1, 0, 0, 0, 0]


@pytest.mark.parametrize(
    "pick", [3, -2, slice(-3, None), slice(7, 1, -3), np.array([4, -1])], ids=str
)
def test_a_box_holds_all_that_is_picked(pick):
    ((start, stop),) = _picked(((10, 20),), (pick,))
    assert np.isin(np.arange(10, 20)[pick], range(start, stop)).all()
