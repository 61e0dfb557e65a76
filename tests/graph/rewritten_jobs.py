"""Seeded jobs whose graphs Slackwater rewrites, over files whose types differ."""

import random
import warnings

import dask
import dask.array as da
import dask.bag as db
import dask.dataframe as dd
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

FILES = 9


def write_files(folder):
    """Nulls make an integer column float, and a boolean one object, in some files only."""
    for number in range(FILES):
        rng, rows = np.random.default_rng(number), 0 if number == 4 else 300
        nulls = (rng.random(rows) < 0.05) & (number % 3 == 1)
        columns = {
            "key": rng.integers(0, 9, rows),
            "x": rng.random(rows),
            "n": pa.array(rng.integers(1, 10**6, rows, "i4"), mask=nulls),
            "small": pa.array(rng.integers(0, 99, rows, "i1"), mask=nulls),
            "flag": pa.array(rng.random(rows) < 0.5, mask=nulls),
            "word": pa.array(
                rng.choice(["ant", "bee"], rows), "string", mask=nulls | (number == 2)
            ),
            "day": pa.array(
                rng.integers(0, 999, rows).astype("M8[D]").astype("M8[us]"), mask=nulls
            ),
        }
        unused = {f"unused{column}": np.zeros(rows) for column in range(30)}
        pq.write_table(pa.table(columns | unused), folder / f"{number}.parquet")
    numbers = np.random.default_rng(0).random((600, 300))
    np.save(folder / "C.npy", numbers)
    np.save(folder / "F.npy", np.asfortranarray(numbers))


STEPS = [
    lambda rows: rows[rows.x > 0.3],
    lambda rows: rows[rows.x > rows.x.mean()],
    lambda rows: rows[(rows.n * rows.n > 2**31) | (rows.key == 3)],
    lambda rows: rows[rows.word.isin(["ant"]) | rows.day.dt.year.between(1970, 1971)],
    lambda rows: rows.assign(n=rows.n * rows.n),
    lambda rows: rows.assign(n=rows.small * 100),
    lambda rows: rows.assign(n=rows.flag + rows.flag),
    lambda rows: rows.assign(n=rows.n.where(rows.x < 0.99) + 2**60),
    lambda rows: rows.assign(n=rows.day.dt.month, x=rows.x * (1 - rows.small)),
    lambda rows: rows.assign(x=rows.x.cumsum()),
    lambda rows: rows.reset_index(drop=True),
    lambda rows: rows.partitions[1:] if rows.npartitions > 1 else rows,
    lambda rows: rows.persist(),
]
ENDINGS = [
    lambda rows: [rows],
    lambda rows: [rows.n, rows[["x", "n"]].sum(), rows.index],
    lambda rows: [rows.repartition(npartitions=2), rows.x.to_dask_array()],
    lambda rows: [rows.merge(dd.from_dict({"key": range(9)}, 5), on="key", broadcast=False)],
    lambda rows: [rows.shuffle("key", npartitions=2)],
    lambda rows: [dask.delayed(len)(rows), dask.delayed(list)([*(rows.x + 1).to_delayed()])],
]


def frames(folder, rng):
    rows = dd.read_parquet(sorted(map(str, folder.glob("*.parquet"))))
    for step in rng.sample(STEPS, rng.randint(1, 4)):
        rows = step(rows)
    return rng.choice(ENDINGS)(rows[["key", "x", "n", rng.choice(["word", "flag", "day"])]])


def arrays(folder, rng):
    mapped = np.load(folder / rng.choice(["C.npy", "F.npy"]), mmap_mode=rng.choice("rc"))
    mapped = rng.choice([mapped, np.asarray(mapped), mapped[::-2, 5:], mapped.T])
    options = rng.choice([{}, {"lock": True}, {"inline_array": True}, {"asarray": True}])
    # Storing a block closes its gaps, which changes numpy's order of sums, so `gappy` is floored.
    array = da.from_array(mapped, rng.choice([-1, (200, -1), (70, -1)]), **options)
    gappy = da.from_array(mapped, (rng.choice([70, 200]), rng.choice([33, 90])), **options)
    exact = [gappy, da.floor(1000 * gappy).sum(axis=0), gappy[3:, ::7].rechunk((50, -1))]
    return [array, array.sum(axis=0), array.sum(), array[3:, ::7].rechunk((50, -1)), *exact]


def others(folder, rng):
    bag = db.from_sequence(range(20), npartitions=rng.choice([1, 3]))
    lazy = bag.map_partitions(lambda part: (2 * each for each in part))
    parts = dask.delayed(divmod, nout=2)(rng.randrange(99), 7)
    nested = dask.delayed(dict)([("a", [*parts]), ("b", (parts[0], {"c": [bag.sum()]}))])
    return [bag.filter(lambda n: n > 12), lazy, nested, dask.delayed(sum)([parts[1], parts[1]])]


def run(seed, folder):
    rng = random.Random(seed)
    with warnings.catch_warnings(action="ignore"):
        try:
            collections = rng.choice([frames] * 4 + [arrays, others])(folder, rng)
            return [each.compute() for each in collections]
        except Exception as error:  # Dask can't plan or run some of them
            return f"{type(error).__name__}: {error}"
