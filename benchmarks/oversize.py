"""Times jobs with one file, group or join that is several times a worker's cap.

python -m benchmarks.oversize [--times 4 10] [--jobs csv sort] [--systems slackwater ample]

It prints a table in Markdown. `ample` is Slackwater with 32 times the cap. A cluster is two workers
of one slot. DuckDB has two threads, and the memory of both. Only the last job is paged.
"""

from __future__ import annotations

import argparse
import contextlib
import gzip
import importlib
import logging
import multiprocessing
import shutil
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np
import pandas as pd

CAP, AMPLE = 512 << 20, 32
PART_ROWS = 250_000
ROW_BYTES = 128  # of a frame that `part` makes
OFFERS = 40  # rows of the small table that each row matches
WORDS = 10  # times its size, that a part's text takes as words
CELL_BYTES, CUSTOMERS = 100, 2_000  # that pandas takes for each cell of a pivot, and its columns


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
    for number in range(2):
        (folder / f"half-{number}.csv.gz").write_bytes(header + text * (parts // 2))
    with pq.ParquetWriter(folder / "one.parquet", first.schema) as writer:
        for number in range(parts):
            writer.write_table(table := pa.Table.from_pandas(part(number)))
            pq.write_table(table, folder / "parts" / f"{number:04}.parquet")
    few = pd.concat(map(part, range(-(-parts // OFFERS)))).head(parts * PART_ROWS // OFFERS)
    few.to_parquet(folder / "few.parquet", index=False, row_group_size=len(few))
    rows = parts * PART_ROWS
    pd.DataFrame({"till": np.resize(part(0).till, rows // WORDS)}).to_parquet(
        folder / "text.parquet"
    )
    items = max(rows * ROW_BYTES // (CELL_BYTES * CUSTOMERS), 1)
    pairs = {"item": few.receipt % items, "customer": few.receipt // items % CUSTOMERS}
    few[["v0"]].assign(**pairs).to_parquet(folder / "pairs.parquet")
    shops = np.arange(500 * OFFERS)
    pd.DataFrame({"shop": shops % 500, "offer": shops % 13}).to_parquet(folder / "offers.parquet")


def _written(frame: Any, folder: Path) -> Path:
    frame.to_parquet(out := Path(tempfile.mkdtemp(dir=folder)), write_index=False)
    return out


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


def index(dd: Any, folder: Path) -> Any:
    sales = dd.read_csv(folder / "half-*.csv.gz", blocksize=None)
    return _written(sales.set_index("receipt", npartitions=32), folder)


def words(dd: Any, folder: Path) -> Any:
    tills = dd.read_parquet(folder / "text.parquet", split_row_groups=False).till
    return tills.str.split().explode().value_counts().compute().max()


def pivot(dd: Any, folder: Path) -> Any:
    pairs = dd.read_parquet(folder / "pairs.parquet")
    pairs = pairs.astype({"customer": pd.CategoricalDtype(range(CUSTOMERS))})
    return pairs.pivot_table("item", "customer", "v0", "sum").sum(axis=1).max().compute()


def function(dd: Any, folder: Path) -> Any:
    """A user's own, on a partition that it makes."""

    def spent(paths: list[Path]) -> Any:
        sales = pd.concat(map(pd.read_parquet, paths), ignore_index=True)
        return pd.Series([(sales[f"v{n}"] * sales.units).sum() for n in range(7)])

    paths = sorted((folder / "parts").iterdir())
    return dd.from_map(spent, [paths], meta=pd.Series(dtype=float)).sum().compute()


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
    "index": Job(index, "from '{0}/half-*.csv.gz' order by receipt"),
    "words": Job(
        words,
        "select count(*) n from (select unnest(split(till, ' ')) word from '{0}/text.parquet') "
        "group by word order by n desc",
    ),
    "pivot": Job(pivot, "select sum(v0) n from '{0}/pairs.parquet' group by item order by n desc"),
    "function": Job(
        function, f"select sum(units * ({' + '.join(map('v{}'.format, range(7)))})) from {PARTS}"
    ),
}


def on_duckdb(name: str, folder: Path) -> tuple[float, Any]:
    import duckdb

    answer: Any = Path(tempfile.mkdtemp(dir=folder))
    limits = {"memory_limit": f"{2 * CAP}B", "threads": 2, "temp_directory": str(answer / "_duck")}
    database, sql = duckdb.connect(config=dict(limits)), JOBS[name].sql.format(folder)
    began = time.perf_counter()
    if name in ("csv", "words", "pivot", "function"):
        answer = database.execute(sql).fetchall()[0][0]
    else:
        database.execute(f"copy ({sql}) to '{answer / 'duck.parquet'}'")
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
        written, answer = answer, pd.read_parquet(answer, columns=["units"]).units.sum()
        shutil.rmtree(written)
    return outcome.put((seconds, float(answer)))


def row_of(options: Any, folder: Path, times: float, name: str) -> str:
    context, found = multiprocessing.get_context("spawn"), {}
    for system in options.systems:
        arguments = system, name, folder, (outcome := context.SimpleQueue())
        (process := context.Process(target=measure, args=arguments)).start()
        process.join(options.patience)
        process.terminate()
        found[system] = ("no answer", None) if outcome.empty() else outcome.get()
    answers = {answer for _, answer in found.values()} - {None}
    assert len(answers) == 1, f"the answers to {name} differ, or there is none: {found}"
    seconds = {system: took for system, (took, answer) in found.items() if answer is not None}
    cells = [f"{seconds[each]:.1f}" if each in seconds else found[each][0] for each in found]
    has_ratio = {"slackwater", "ample"} <= seconds.keys()
    ratio = f"{seconds['slackwater'] / seconds['ample']:.1f}" if has_ratio else ""
    return " | ".join(["", name, f"{times:g}", *cells, ratio, ""]).strip()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--times", type=float, nargs="+", default=[4.0], help="the cap")
    parser.add_argument("--jobs", nargs="+", choices=JOBS, default=list(JOBS))
    systems = ["slackwater", "ample", "dask", "duckdb"]
    parser.add_argument("--systems", nargs="+", choices=systems, default=systems)
    parser.add_argument("--patience", type=float, default=600, help="seconds for each answer")
    parser.add_argument("--at-once", type=int, default=1, help="jobs, which then share the disk")
    parser.add_argument("--data", help="a folder in which the inputs are kept for later runs")
    options = parser.parse_args()
    print("| Job | Times the cap |", " | ".join(options.systems), "| Against ample |")
    print("|---" * (len(options.systems) + 3) + "|")
    for times in options.times:
        with contextlib.ExitStack() as stack, ThreadPoolExecutor(options.at_once) as threads:
            root = options.data or stack.enter_context(tempfile.TemporaryDirectory())
            if not (folder := Path(root) / f"{times:g}").exists():
                folder.mkdir(parents=True)
                write(folder, max(round(times * CAP / ROW_BYTES / PART_ROWS), 2))
            for row in threads.map(partial(row_of, options, folder, times), options.jobs):
                print(row, flush=True)


if __name__ == "__main__":
    main()
