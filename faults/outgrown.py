"""Jobs with a task that no worker's memory holds, and so is cut up or paged.

The tasks here are pickled by value.
"""

from __future__ import annotations

import shutil
import sys
import zlib
from pathlib import Path
from typing import Any

import cloudpickle
import dask.dataframe as dd
import numpy as np
import pandas as pd

from faults.jobs import Answer, Job
from faults.plan import OUTGROWN_CAP
from faults.tables import describe_frame
from slackwater.bench.workload import digest

cloudpickle.register_pickle_by_value(sys.modules[__name__])

PARTS, COLUMNS = 16, "abcdef"
ROWS = OUTGROWN_CAP // PARTS // 8 // (2 + len(COLUMNS))  # so that all of them fill a worker


def _stirred(seed: int) -> int:
    words = np.random.SFC64(seed).random_raw(OUTGROWN_CAP * 5 // 4 // 8)
    words += np.uint64(seed)
    return zlib.crc32(words.data)


def paged(job: Job) -> Answer:
    return str(job.client.submit(_stirred, job.seed).result()), lambda: str(_stirred(job.seed))


def _skewed(index: int, seed: int) -> Any:
    random = np.random.default_rng([seed, index])
    keys = np.where(random.random(ROWS) < 0.9, 7, random.integers(500, size=ROWS))
    values = {name: random.integers(1 << 60, size=ROWS) for name in COLUMNS}
    return pd.DataFrame({"key": keys, "row": random.permutation(ROWS) + index * ROWS, **values})


def one_large_partition(job: Job) -> Answer:
    """Nearly all rows meet in it, and it is written to a file."""
    is_shuffled = job.random.random() < 0.7

    def run(method: str | None, scheduler: Any) -> str:
        rows = dd.from_map(_skewed, range(PARTS), args=[job.seed], meta=_skewed(0, 0)[:0])
        if is_shuffled:
            rows = rows.shuffle("key", npartitions=3, shuffle_method=method)
        else:
            rows = rows.repartition(npartitions=1)
        folder = Path(job.folder, job.name)
        rows.to_parquet(folder, compute=False).compute(scheduler=scheduler)
        found = [describe_frame(pd.read_parquet(each)) for each in sorted(folder.iterdir())]
        shutil.rmtree(folder)
        return digest(repr(found).encode())

    return run(None, job.client.get), lambda: run("tasks", "sync")
