"""Makes the tables with `tpchgen-cli`, in the types that pandas works with."""

from __future__ import annotations

import math
import shutil
import subprocess
import sysconfig
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq

from slackwater.deploy import machine

GENERATOR = "tpchgen-cli"
# For each unit of scale. A file of lineitem or orders has 1.5 million rows.
FILES = {"lineitem": 4, "orders": 1, "partsupp": 1, "part": 0.25, "customer": 0.25}
TABLES = [*FILES, "supplier", "nation", "region"]


def make(folder: Path, scale: float) -> None:
    """Writes the tables that are not there yet. Each appears whole or not at all."""
    for table in TABLES:
        if not (folder / table).exists():
            unfinished = folder / f"{table}.unfinished"
            shutil.rmtree(unfinished, ignore_errors=True)
            unfinished.mkdir(parents=True)
            parts = max(math.ceil(FILES.get(table, 0) * scale), 2 if table in FILES else 1)
            with ThreadPoolExecutor(min(machine.cores(), 8)) as pool:
                list(pool.map(partial(_write, unfinished, table, scale, parts), range(parts)))
            unfinished.rename(folder / table)


def _write(folder: Path, table: str, scale: float, parts: int, part: int) -> None:
    program = shutil.which(GENERATOR, path=sysconfig.get_path("scripts")) or GENERATOR
    command = [program, "parquet", "--stdout", "--quiet", "--num-threads=1"]
    command += [f"--scale-factor={scale}", f"--tables={table}", "--compression=UNCOMPRESSED"]
    command += [f"--parts={parts}", f"--part={part + 1}"]
    rows = pq.read_table(pa.BufferReader(subprocess.check_output(command)), use_threads=False)
    schema = pa.schema([(field.name, _pandas_type(field.type)) for field in rows.schema])
    pq.write_table(rows.cast(schema), folder / f"{part:05}.parquet")


def _pandas_type(kind: pa.DataType) -> pa.DataType:
    """Decimals and dates would otherwise be read as Python objects."""
    if pa.types.is_decimal(kind):
        return pa.float64()
    if pa.types.is_date(kind):
        return pa.timestamp("ms")
    return pa.string() if pa.types.is_string_view(kind) else kind
