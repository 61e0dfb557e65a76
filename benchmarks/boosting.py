"""Trains XGBoost and LightGBM through their Dask interfaces, on Slackwater or dask.distributed.

    python benchmarks/boosting.py slackwater                     four workers on this machine
    python benchmarks/boosting.py distributed --address tcp://HOST:8786

Prints a line of JSON for each library. The data is made on the workers, from a seed.
"""

import argparse
import importlib
import json
import time

import dask.array as da
import numpy as np

COLUMNS = 50


def make_part(seed: int, rows: int, block_id: tuple[int, ...]) -> np.ndarray:
    return np.random.default_rng([seed, block_id[0]]).standard_normal((rows, COLUMNS), np.float32)


def label(x: np.ndarray) -> np.ndarray:
    signal = x[:, 0] * x[:, 1] + np.sin(2 * x[:, 2]) + 0.2 * x[:, 3:12].sum(axis=1)
    return (signal > 0).astype(np.float32)


def dataset(seed: int, size: float, parts: int) -> tuple[da.Array, da.Array]:
    rows = int(size / 4 / COLUMNS / parts)
    chunks = (rows,) * parts, (COLUMNS,)
    x = da.map_blocks(make_part, seed, rows, chunks=chunks, meta=np.empty((0, 0), np.float32))
    return x, x.map_blocks(label, drop_axis=1, meta=np.empty(0, np.float32))


def estimator(library: str, rounds: int):
    if library == "xgboost":
        from xgboost.dask import DaskXGBClassifier

        return DaskXGBClassifier(n_estimators=rounds)
    from lightgbm import DaskLGBMClassifier

    return DaskLGBMClassifier(n_estimators=rounds, verbose=-1)


def measure(api, client, library: str, options: argparse.Namespace) -> dict[str, float]:
    model, times = estimator(library, options.rounds), [time.perf_counter()]
    x, y = client.persist(dataset(options.seed, options.gb * 1e9, options.parts))
    api.wait([x, y])
    times.append(time.perf_counter())
    model.fit(x, y)
    times.append(time.perf_counter())
    fitted = (model.predict(x) == y).mean().compute()
    times.append(time.perf_counter())
    x, y = dataset(options.seed + 1, 1e8, 4)
    unseen = (model.predict(x) == y).mean().compute()
    seconds = dict(zip(("load", "train", "predict"), np.diff(times).round(2), strict=True))
    return seconds | {"accuracy": round(fitted, 4), "unseen_accuracy": round(unseen, 4)}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("system", choices=["slackwater", "distributed"])
    parser.add_argument("--address", help="of a running scheduler")
    parser.add_argument("--workers", type=int, default=4, help="to start, or to wait for")
    parser.add_argument("--slots", type=int, default=2)
    parser.add_argument("--memory-limit", default="4GiB")
    parser.add_argument("--libraries", nargs="+", default=["xgboost", "lightgbm"])
    parser.add_argument("--gb", type=float, default=2)
    parser.add_argument("--parts", type=int, default=32)
    parser.add_argument("--rounds", type=int, default=20)
    parser.add_argument("--seed", type=int, default=0)
    options = parser.parse_args()
    api = importlib.import_module(options.system)
    local = {
        "n_workers": options.workers,
        "threads_per_worker": options.slots,
        "memory_limit": options.memory_limit,
        "dashboard_address": None,
    }
    for library in options.libraries:
        with api.Client(options.address, **({} if options.address else local)) as client:
            client.wait_for_workers(options.workers)
            figures = measure(api, client, library, options)
        print(json.dumps({"system": options.system, "library": library} | figures), flush=True)


if __name__ == "__main__":
    main()
