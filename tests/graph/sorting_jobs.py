"""Sorts whose order of ties shows Dask's seed."""

import dask
import dask.array as da
import dask.bag as db
import dask.dataframe as dd
import numpy as np
import pandas as pd

ROWS = 24_000
TABLE = pd.DataFrame({"k": np.random.default_rng(0).integers(0, 2000, ROWS), "v": range(ROWS)})


def table():
    return dd.from_pandas(TABLE, 4)


def numbers(chunks):
    return da.random.default_rng(0).integers(0, 2000, (ROWS, 8), chunks=chunks)


def framed(array):
    return dd.from_dask_array(array, columns=list("kvcdefgh"))


def pairs():
    return db.from_sequence(list(zip(TABLE.k.tolist(), range(ROWS), strict=True)), npartitions=3)


def persisted_twice():
    frame = table().persist()
    frame = frame[frame.v > 9].persist()
    return frame.assign(v=frame.v + 1).persist()


def in_a_loop():
    frame = table()
    for step in range(6):
        frame = frame.query(f"v != {step}").persist()
    return frame


def through_an_array(frame):
    return dd.from_dask_array(frame.values * 2 + 1, columns=["k", "v"])


JOBS = {
    "persisted": lambda path: table().persist(),
    "filtered before and after": lambda path: table().query("v > 5").persist().query("v != 7"),
    "persisted together": lambda path: dask.persist(table() + 1, table())[0],
    "shuffled and persisted": lambda path: table().shuffle("k").persist(),
    "persisted again": lambda path: persisted_twice(),
    "persisted in a loop": lambda path: in_a_loop(),
    "persisted twice over": lambda path: table().persist().persist(),
    "two persisted, then one": lambda path: dd.concat([table().persist(), in_a_loop()]).persist(),
    "sorted between": lambda path: table().persist().sort_values("k").persist(),
    "array, then frame": lambda path: framed(numbers((6000, 8)).persist()).persist(),
    "persisted again, through an array": lambda path: through_an_array(persisted_twice()),
    "through an array and persisted": lambda path: through_an_array(table().persist()).persist(),
    "through a bag": lambda path: persisted_twice().to_bag().to_dataframe(columns=["k", "v"]),
    "through delayed": lambda path: dd.from_delayed(persisted_twice().to_delayed(), TABLE),
    "delayed and persisted": lambda path: dd.from_delayed(
        (table().persist() + 1).to_delayed(False), TABLE
    ).persist(),
    "persisted array": lambda path: framed(numbers((6000, 8)).persist()),
    "made from a persisted array": lambda path: framed(numbers((6000, 8)).persist() * 2 + 1),
    "array persisted again": lambda path: framed((numbers((6000, 8)).persist() + 1).persist()),
    "rechunked": lambda path: framed(numbers((ROWS, 1)).rechunk((3000, 8))),
    "rechunked in steps": lambda path: framed(numbers((ROWS, 1)).rechunk((2000, 8), 1) + 1),
    "persisted and rechunked": lambda path: framed(numbers((ROWS, 1)).persist().rechunk((3000, 8))),
    "rechunked and persisted": lambda path: framed(numbers((ROWS, 1)).rechunk((3000, 8))).persist(),
    "mapped": lambda path: framed(da.from_array(np.load(path, mmap_mode="r"), (6000, 8))),
    "persisted bag": lambda path: pairs().persist().to_dataframe(columns=["k", "v"]),
    "through an array": lambda path: dd.from_dask_array(
        table().persist().values, columns=["k", "v"]
    ),
}


def outcome(frame):
    indexed = frame.set_index("k")
    return indexed.divisions, indexed.v.compute().tolist()


def run(name, path):
    return outcome(JOBS[name](path))
