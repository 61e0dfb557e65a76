"""`to_csv` as a sink. Dask's writers only call that method of the partition that they are given."""

from __future__ import annotations

from dataclasses import dataclass
from typing import Any, ClassVar

import pandas as pd
from dask.dataframe.dask_expr._expr import Blockwise

from slackwater.dask_compat.batches import sizes
from slackwater.dask_compat.batches.partitions import Handed, Spooled, whole_of
from slackwater.dask_compat.batches.pipeline import is_put_off, spooled_if_large

CHUNK_CELLS = 100_000  # that pandas formats together, so that they all show a time of day or none


def as_lines(partition: Any) -> Any:
    partition = partition.take() if type(partition) is Handed else partition
    return _Lines(partition) if is_put_off(partition) or type(partition) is Spooled else partition


class ToLines(Blockwise):
    """Its partitions are only for `to_csv`."""

    _parameters: ClassVar[list[str]] = ["frame"]
    operation = staticmethod(as_lines)


@dataclass(slots=True)
class ForCsv:
    """Stands for a frame in Dask's `to_csv`. It adds its step only once that has been optimised.

    Dask fuses the files of a read that has any step after it, and would write fewer.
    """

    frame: Any

    def __getattr__(self, name: str) -> Any:
        return getattr(self.frame, name)

    def optimize(self) -> ForCsv:
        return ForCsv(self.frame.optimize())

    def to_delayed(self) -> Any:
        if type(self.frame._meta) not in (pd.DataFrame, pd.Series):
            return self.frame.to_delayed()
        frame = self.frame.optimize()
        kind: Any = ToLines
        return type(frame)(kind(frame.expr)).to_delayed(optimize_graph=False)


@dataclass(slots=True)
class _Lines:
    partition: Any

    def to_csv(self, file: Any, **options: Any) -> None:
        rows = spooled_if_large(self.partition)
        if type(rows) is not Spooled or not len(rows) or rows.sample.index.nlevels > 1:
            whole_of(rows).to_csv(file, **options)
            return
        columns = options.get("columns")
        width = rows.sample.size if columns is None else len(columns)
        chunk = int(options.get("chunksize") or CHUNK_CELLS // (width or 1) or 1)
        chunks = max(len(rows) * sizes.batch_bytes() // (rows.size * chunk), 1)
        for frame in rows.in_runs_of(chunk * chunks):
            frame.to_csv(file, **options | {"chunksize": chunk})
            options["header"] = False
