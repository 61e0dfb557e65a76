"""Deterministic work is made again after a kill, on a worker whose processes have another past."""

import dask
import dask.array as da
import dask.dataframe as dd
import numpy as np
import pandas as pd
from scipy import interpolate, stats


def day(number):
    rng = np.random.default_rng(number)
    when = pd.Timestamp(2026, 1, 1 + number) + pd.to_timedelta(rng.integers(0, 86_400, 200), "s")
    columns = {"user": rng.integers(0, 99, 200), "when": when, "kind": rng.choice(["a", "b"], 200)}
    columns |= {"n": pd.array(range(200), "Int64"), "long": np.arange(200).astype("g") / 3}
    return pd.DataFrame(columns).iloc[: 200 * (number != 3)]


def tile(number):
    return np.ma.masked_all((20, 20)) if number % 3 else np.ma.ones((20, 20))


def fits():
    heights = np.random.default_rng(0).random(500)
    return stats.norm(*stats.norm.fit(heights)), interpolate.UnivariateSpline(range(500), heights)


def other_work():
    frame = day(9)
    frame.describe(), frame.groupby(frame.n % 7).n.sum(), frame.take([]), np.random.random()
    return [np.full(size, 0x5A, "B").size for size in (400, 3200, 4000)]


def test_equal_results_in_other_bytes_are_not_taken_to_differ(fleet):
    client = fleet.start(workers=1, cap="1GiB")
    tiles = [da.from_delayed(dask.delayed(tile)(n), (20, 20), meta=tile(0)) for n in range(12)]
    frame = dd.from_map(day, range(6))
    shuffled, mosaic, plain = client.persist(
        [
            frame.astype({"kind": "category"}).shuffle("user", shuffle_method="tasks"),
            da.concatenate(tiles).rechunk((-1, 2)),
            frame,
        ]
    )
    fitted = client.submit(fits)

    def answers():
        one, other, blocks = client.gather(client.compute([shuffled, plain, mosaic]))
        heights = client.submit(lambda f: (f[0].cdf(0.5), float(f[1](9))), fitted, pure=False)
        return one.to_csv(), other.to_csv(), blocks.tolist(), heights.result(120)

    before = answers()
    fleet.worker("w1", cap="1GiB", machine=1)
    client.submit(other_work, workers=["w1"]).result(120)
    fleet.kill("w0")
    assert answers() == before
