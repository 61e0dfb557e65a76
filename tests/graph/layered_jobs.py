"""Seeded jobs on arrays and delayed values, with every kind of layer that Slackwater expands."""

import random
from collections import namedtuple

import dask
import dask.array as da
import numpy as np
from dask import delayed
from dask.graph_manipulation import bind, clone

Pair = namedtuple("Pair", "left right")


def by_id(block, block_id=None):
    return block + 10 * block_id[0] + block_id[1]


def by_info(block, block_info=None):
    return block + block_info[0]["array-location"][1][0] * block_info[None]["chunk-location"][0]


def scaled(block, factor=1, *others, shift=0):
    return block * factor + shift + sum(map(np.sum, others))


def smoothed(block):
    return block + np.roll(block, 1, 0) + 2 * np.roll(block, -1, 1)


def row_totals(blocks):
    return sum((place + 1) * block.sum(axis=1) for place, block in enumerate(blocks))


def noise(x, seed):
    return da.random.default_rng(seed).integers(9, size=x.shape, chunks=x.chunks)


def overlapped(x, rng):
    if rng.random() < 0.5:
        depth = {axis: (rng.randrange(2), rng.randrange(2)) for axis in (0, 1)}
        return x.map_overlap(smoothed, depth, boundary="none")
    depth = rng.choice([1, (1, 0), (0, 1)])
    return x.map_overlap(smoothed, depth, boundary=rng.choice(["reflect", "periodic", 3, "none"]))


SOURCES = [
    lambda data, chunks: da.from_array(data, chunks),
    lambda data, chunks: da.from_array(data, chunks, inline_array=True, lock=True),
    lambda data, chunks: da.from_array(data, chunks, asarray=True),
    lambda data, chunks: da.ones(data.shape, chunks=chunks).map_blocks(by_id, dtype=float),
    lambda data, chunks: da.random.default_rng(1).random(data.shape, chunks=chunks),
    lambda data, chunks: da.from_delayed(delayed(data), data.shape, float).rechunk(chunks),
]
STEPS = [
    lambda x, rng: x * x + 1,
    lambda x, rng: x.T,
    lambda x, rng: x - x.max(axis=0),
    lambda x, rng: x + x[:1] + x[:, -1:] + x.min(),
    lambda x, rng: x + (noise(x, 1) + noise(x, 2)),
    lambda x, rng: x @ x.T / 64,
    lambda x, rng: x[1:][:, ::-1][:-1] if min(x.shape) > 4 else x,
    lambda x, rng: x[[2, 0, 1, 1]],
    lambda x, rng: da.concatenate([x, -x], axis=rng.randrange(2)),
    lambda x, rng: x.cumsum(axis=rng.randrange(2)),
    lambda x, rng: x.rechunk((rng.randint(2, 5), rng.randint(2, 5))),
    lambda x, rng: x.map_blocks(by_id, dtype=x.dtype),
    lambda x, rng: x.map_blocks(by_info, dtype=x.dtype),
    lambda x, rng: x.map_blocks(scaled, 2, np.arange(900), [1, 2], shift=3, dtype=x.dtype),
    lambda x, rng: x.map_blocks(scaled, delayed(abs)(-2), delayed([delayed(1), 2]), dtype=x.dtype),
    lambda x, rng: x.map_blocks(scaled, shift=delayed(np.max)(x), dtype=x.dtype),
    lambda x, rng: x + da.blockwise(row_totals, "i", x, "ij", dtype=x.dtype)[:, None],
    lambda x, rng: x + x.map_blocks(np.max, axis=0, drop_axis=0, dtype=x.dtype),
    lambda x, rng: bind(x + 1, x.max()) - clone(x * 2),
    lambda x, rng: dask.optimize(x + 1)[0],
    lambda x, rng: x.persist(),
    overlapped,
    overlapped,
]
ENDINGS = [
    lambda x: [x],
    lambda x: [x, x.sum(), x.std(axis=1), x.argmax(axis=0)],
    lambda x: [x.blocks[-1, 0], x[-2:, :1]],
    lambda x: [x.max(split_every=2), x.mean(axis=0, keepdims=True)],
    lambda x: [delayed(np.vstack)([x, delayed(np.abs)(x)]), delayed(np.sum)(x + 1)],
    lambda x: [delayed(np.block)(x.to_delayed(optimize_graph=False).tolist())],
    lambda x: [x.to_delayed()[0, -1]],
]


def array_job(rng):
    data = np.random.default_rng(0).random((rng.randint(5, 9), rng.randint(5, 9)))
    x = rng.choice(SOURCES)(data, (rng.choice([2, 3, 9]), rng.choice([2, 4, 9])))
    for _ in range(rng.randint(1, 4)):
        x = rng.choice(STEPS)(x, rng)
    return rng.choice(ENDINGS)(x)


def described(*args, **kwargs):
    return str(hash(tuple(repr((args, kwargs)).encode())))


def delayed_job(rng):
    call, values = delayed(described, pure=rng.random() < 0.5), [delayed("a"), delayed(str)(1)]
    for _ in range(12):
        a, b = rng.choice(values), rng.choice(values)
        arguments = [a, 1, [a, [b, 2], []], (a,), {"k": b, a: {}}, {a}, Pair(a, [b]), slice(a)]
        arguments += [a.upper(), (a + b)[1:], delayed([a, b]), iter([b])]
        values.append(call(*rng.sample(arguments, 2), word=rng.choice(arguments[:-1])))
    return rng.sample(values, 4) * 2


def run(seed):
    rng = random.Random(seed)
    try:
        made = (array_job if seed % 8 else delayed_job)(rng)
        return [each.compute() for each in made] if seed % 3 else dask.compute(made)[0]
    except Exception as error:  # Dask can't plan or run some of them
        return f"{type(error).__name__}: {error}"
