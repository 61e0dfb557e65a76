"""Times jobs with one file, group or join that is several times a worker's cap.

python -m benchmarks.oversize [--times 4 10] [--jobs csv sort] [--systems slackwater ample]

`ample` is Slackwater with 32 times the cap. A cluster is two workers of one slot. DuckDB has two
threads, and the memory of both.
"""

from __future__ import annotations

import argparse
import gzip
import importlib
import logging
import multiprocessing
import tempfile
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np
import pandas as pd

CAP, AMPLE = 512 << 20, 32
PART_ROWS = 250_000
ROW_BYTES = 128  # of a frame that `part` makes
PATIENCE = 600.0  # seconds, after which a system has failed
OFFERS = 40  # rows of the small table that each row matches


def part(number: int) -> pd.DataFrame:
    """Nine rows in ten have one shop, and nearly every receipt is distinct."""
    rng = np.random.default_rng(number)
    tills = pd.array(
        [f"till {n:03} of the chain; card reader, scales" for n in range(200)], "string"
    )
    columns = {
        "shop": np.where(rng.random(PART_ROWS) < 0.9, 7, rng.integers(0, 500, PART_ROWS)),
        "receipt": rng.integers(0, 2**40, PART_ROWS),
        "till": tills.take(rng.integers(0, 200, PART_ROWS)),
        "units": rng.integers(1, 20, PART_ROWS),
    }
    return pd.DataFrame(columns | {f"v{n}": rng.integers(0, 99, PART_ROWS) / 4 for n in range(7)})


def write(folder: Path, parts: int) -> None:
    import pyarrow as pa
    import pyarrow.parquet as pq

    (folder / "parts").mkdir()
    first = pa.Table.from_pandas(part(0))
    text = gzip.compress(part(0).to_csv(index=False, header=False).encode(), 1)
    header = gzip.compress(",".join(first.schema.names).encode() + b"\n")
    (folder / "one.csv.gz").write_bytes(header + text * parts)
    with pq.ParquetWriter(folder / "one.parquet", first.schema) as writer:
        for number in range(parts):
            writer.write_table(table := pa.Table.from_pandas(part(number)))
            pq.write_table(table, folder / "parts" / f"{number:04}.parquet")
    few = pd.concat(map(part, range(-(-parts // OFFERS)))).head(parts * PART_ROWS // OFFERS)
    few.to_parquet(folder / "few.parquet", index=False, row_group_size=len(few))
    shops = np.arange(500 * OFFERS)
    pd.DataFrame({"shop": shops % 500, "offer": shops % 13}).to_parquet(folder / "offers.parquet")


def _written(frame: Any, folder: Path) -> Path:
    frame.to_parquet(folder / "out", write_index=False, overwrite=True)
    return folder / "out"


def csv(dd: Any, folder: Path) -> Any:
    sales = dd.read_csv(folder / "one.csv.gz", blocksize=None)
    sales = sales.assign(n=sales.units * sales.till.str.len() * sales.v0)
    return sales.groupby("shop").n.sum().compute().sum()


def parquet(dd: Any, folder: Path) -> Any:
    sales = dd.read_parquet(folder / "one.parquet", split_row_groups=False)
    return _written(sales[sales.units + sales.v0 > 3], folder)


def join(dd: Any, folder: Path) -> Any:
    offers = pd.read_parquet(folder / "offers.parquet")
    pairs = dd.read_parquet(folder / "few.parquet").merge(offers, on="shop")
    return _written(pairs[pairs.offer == pairs.units], folder)


def sort(dd: Any, folder: Path) -> Any:
    return _written(dd.read_parquet(folder / "parts").sort_values(["shop", "receipt"]), folder)


def group(dd: Any, folder: Path) -> Any:
    groups = dd.read_parquet(folder / "parts").groupby(["shop", "till", "receipt"])
    return _written(groups.sum(split_out=2).reset_index(), folder)


def concat(dd: Any, folder: Path) -> Any:
    return _written(dd.read_parquet(folder / "parts").repartition(npartitions=1), folder)


class Job(NamedTuple):
    on_dask: Callable[[Any, Path], Any]  # gives a number, or a folder whose units are added up
    sql: str


PARTS = "'{0}/parts/*.parquet'"
SUMS = ", ".join(f"sum({each}) {each}" for each in ["units", *map("v{}".format, range(7))])
JOBS = {
    "csv": Job(
        csv,
        "select sum(n) from (select sum(units * length(till) * v0) n from '{0}/one.csv.gz' "
        "group by shop)",
    ),
    "parquet": Job(parquet, "from '{0}/one.parquet' where units + v0 > 3"),
    "join": Job(
        join, "from '{0}/few.parquet' join '{0}/offers.parquet' using (shop) where offer = units"
    ),
    "sort": Job(sort, f"from {PARTS} order by shop, receipt"),
    "group": Job(group, f"select shop, till, receipt, {SUMS} from {PARTS} group by all"),
    "concat": Job(concat, f"from {PARTS}"),
}


def on_duckdb(name: str, folder: Path) -> tuple[float, Any]:
    import duckdb

    limits = {"memory_limit": f"{2 * CAP}B", "threads": 2, "temp_directory": str(folder / "duck")}
    database, sql = duckdb.connect(config=dict(limits)), JOBS[name].sql.format(folder)
    began = time.perf_counter()
    if name == "csv":
        answer = database.execute(sql).fetchall()[0][0]
    else:
        database.execute(f"copy ({sql}) to '{(answer := folder / 'duck.parquet')}'")
    return time.perf_counter() - began, answer


def on_cluster(system: str, name: str, folder: Path) -> tuple[float, Any]:
    import dask.dataframe as dd

    library = importlib.import_module("distributed" if system == "dask" else "slackwater")
    size = {"n_workers": 2, "threads_per_worker": 1, "dashboard_address": None}
    cap = CAP * (AMPLE if system == "ample" else 1)
    with library.Client(**size, memory_limit=cap, silence_logs=logging.CRITICAL):
        dd.from_pandas(part(0), 8).units.sum().compute()  # so that imports are not timed
        began = time.perf_counter()
        answer = JOBS[name].on_dask(dd, folder)
        return time.perf_counter() - began, answer


def measure(system: str, name: str, folder: Path, outcome: Any) -> None:
    try:
        seconds, answer = (
            on_duckdb(name, folder) if system == "duckdb" else on_cluster(system, name, folder)
        )
    except Exception as error:
        return outcome.put((type(error).__name__, None))
    if isinstance(answer, Path):
        answer = pd.read_parquet(answer, columns=["units"]).units.sum()
    return outcome.put((f"{seconds:.1f} s", float(answer)))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--times", type=float, nargs="+", default=[4.0], help="the cap")
    parser.add_argument("--jobs", nargs="+", choices=JOBS, default=list(JOBS))
    systems = ["slackwater", "ample", "dask", "duckdb"]
    parser.add_argument("--systems", nargs="+", choices=systems, default=systems)
    options, context = parser.parse_args(), multiprocessing.get_context("spawn")
    for times in options.times:
        with tempfile.TemporaryDirectory() as root:
            write(Path(root), max(round(times * CAP / ROW_BYTES / PART_ROWS), 2))
            for name in options.jobs:
                found = {}
                for system in options.systems:
                    arguments = system, name, Path(root), (outcome := context.SimpleQueue())
                    (process := context.Process(target=measure, args=arguments)).start()
                    process.join(PATIENCE)
                    process.terminate()
                    found[system] = ("no answer", None) if outcome.empty() else outcome.get()
                answers = {answer for _, answer in found.values()} - {None}
                assert len(answers) == 1, f"the answers to {name} differ, or there is none: {found}"
                shown = "; ".join(f"{system} {text}" for system, (text, _) in found.items())
                print(f"{name}, {times:g} times the cap: {shown}", flush=True)


if __name__ == "__main__":
    main()
