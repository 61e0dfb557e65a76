"""Lists the changes to how Dask builds graphs. Each is made when its module is imported."""

from __future__ import annotations

import importlib
from typing import Any

from slackwater.dask_compat import (
    array_locks,
    delayeds,
    divisions,
    expansion,
    hdf5,
    job_stores,
    local_config,
    local_runs,
    mapped_files,
    marks,
    names,
    optimised_frames,
    partitions,
    relative_paths,
    seeds,
)
from slackwater.dask_compat.batches import arrays as pieces
from slackwater.dask_compat.exchanges import arrays, bags, frames, writers
from slackwater.dask_compat.expansion import delayed_frames
from slackwater.dask_compat.reading import blocks
from slackwater.dask_compat.writing import arrays as stores
from slackwater.dask_compat.writing import clearing, csv, hdf, hiding, parquet, sql
from slackwater.system import listings
from slackwater.system.imports import after_import

_PLANNING = "slackwater.dask_compat.reading.planning"


def install() -> None:
    """Changes nothing for graphs that are built for another scheduler."""
    after_import("dask", local_config.install)
    after_import("dask", local_runs.install)
    after_import("dask", names.install)
    after_import("dask", delayeds.install)
    after_import("dask", marks.install)
    after_import("dask._expr", expansion.install_for_expressions)
    after_import("dask.array.optimization", expansion.install_for_arrays)
    after_import("dask.array._shuffle", expansion.install_for_takes)
    after_import("dask.array._reductions_generic", expansion.install_for_reductions)
    after_import("dask.array.core", mapped_files.install)
    after_import("dask.array.core", array_locks.install)
    after_import("dask.array.core", relative_paths.install_for_arrays)
    after_import("dask.array.core", hdf5.install)
    after_import("dask.array.core", stores.install)
    after_import("dask.array.core", clearing.install_for_arrays)
    after_import("dask.array.image", relative_paths.install_for_images)
    after_import("dask.array.rechunk", arrays.install)
    after_import("dask.bytes.core", blocks.install)
    after_import("dask.array", pieces.install)
    after_import("dask.bag.core", bags.install)
    after_import("dask.bag.core", partitions.install)
    after_import("dask.dataframe.dask_expr", frames.install)
    after_import("dask.dataframe.dask_expr", optimised_frames.install)
    after_import("dask.dataframe.dask_expr._expr", names.install_for_frames)
    after_import("dask.dataframe.dask_expr", delayed_frames.install)
    after_import("dask.dataframe.dask_expr", seeds.install_for_frames)
    after_import("dask.dataframe.dask_expr.io.bag", seeds.install_for_frames_to_bags)
    after_import("dask.array._array_expr._backends", seeds.install_for_frames_to_arrays)
    after_import("dask.dataframe.dask_expr.io.parquet", parquet.install)
    after_import(_PLANNING, _plan_parquet)
    after_import("dask.dataframe.dask_expr.io.parquet", _import_planning)
    after_import("dask.dataframe.dask_expr.io.parquet", relative_paths.install_for_writing_parquet)
    after_import("dask.dataframe.dask_expr._collection", relative_paths.install_for_reading_parquet)
    after_import("dask.dataframe.dask_expr", marks.install_for_frames)
    after_import("dask.dataframe.dask_expr._shuffle", divisions.install)
    after_import("dask._expr", divisions.install_for_expressions)
    after_import("dask.dataframe.dask_expr._rolling", marks.install_for_windows)
    after_import("dask.dataframe.dask_expr.io.parquet", marks.install_for_writing_parquet)
    after_import("dask.dataframe.dask_expr.io.parquet", clearing.install_for_parquet)
    after_import("dask.dataframe.io.csv", csv.install)
    after_import("dask.dataframe.io.hdf", hdf.install)
    after_import("dask.dataframe.dask_expr.io.parquet", hiding.install_for_parquet)
    after_import("dask.bag.text", hiding.install_for_text)
    after_import("dask.dataframe.io.json", hiding.install_for_text)
    after_import("fsspec.implementations.local", hiding.install_for_disks)
    after_import("fsspec.config", job_stores.install)
    listings.install()
    after_import("dask.dataframe.io.sql", sql.install)
    after_import("dask.dataframe.io.json", writers.install_for_json)
    after_import("dask.dataframe.io.json", blocks.install_for_json)
    after_import("dask.dataframe.io.io", seeds.install_for_arrays)
    after_import("dask.bag.core", seeds.install_for_bags)


def _import_planning(_: object) -> None:
    """That imports Dask's dataframes, so it may be under way: a stored task can name it first."""
    importlib.import_module(_PLANNING)


def _plan_parquet(planning: Any) -> None:
    after_import("dask.dataframe.dask_expr.io.parquet", planning.install)
