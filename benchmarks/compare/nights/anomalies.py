"""An xarray night: a stencil, a climatology, a rechunk to time series, a fit and forecasts."""

from __future__ import annotations

import math
from collections.abc import Callable, Sequence
from typing import Any

import dask.array as da
import numpy as np
import xarray as xr
from dask.delayed import delayed
from numpy.typing import NDArray

from benchmarks.compare.nights.night import Integers, Night, drawn_at, fit, pooled_total
from slackwater.bench.kernels import Words
from slackwater.bench.workload import Size, digest
from slackwater.config.limits import MIB

Field = NDArray[np.int32]  # by day, row and column

YEARS, MONTHS, MONTH_DAYS = 4, 12, 30
DAYS = YEARS * MONTHS * MONTH_DAYS
COLUMNS = 1024
ROW_BYTES = 4 * COLUMNS  # of one day
FITTED_DAYS = 4
REFERENCE_ROWS = 6  # at a time


class Anomalies(Night):
    """Monthly tiles are smoothed, lose their month's mean, and become whole time series, which are
    kept until the model has been fitted. Only edges and the model must cross between bands."""

    default_size = Size(nodes=8, slots=4, cap_mib=2048, part_mib=32, keep_mib=3072)
    imports = (__name__,)

    @property
    def band_rows(self) -> int:
        return self.size.part_mib * MIB // (MONTH_DAYS * ROW_BYTES)

    @property
    def series_rows(self) -> int:
        return max(1, self.size.part_mib * MIB // (DAYS * ROW_BYTES))

    @property
    def rows(self) -> int:
        return math.ceil(self.kept_mib * MIB / (DAYS * ROW_BYTES * self.band_rows)) * self.band_rows

    @property
    def parts(self) -> int:
        return math.ceil(self.rows / self.series_rows)

    def compute(self) -> Integers:
        meta = np.empty((0, 0, 0), np.int32)
        tiles = (MONTH_DAYS,) * (YEARS * MONTHS), (self.band_rows,) * (self.rows // self.band_rows)
        raw = da.map_blocks(read_tile, self.size.seed, chunks=(*tiles, (COLUMNS,)), meta=meta)
        blurred = raw.map_overlap(blur, depth={1: 1}, boundary={1: 0}, meta=meta)
        months = {"month": ("day", np.arange(DAYS) // MONTH_DAYS % MONTHS)}
        by_month = xr.DataArray(blurred, months, ("day", "row", "column")).groupby("month")
        means = (by_month.sum(dtype=np.int32) // (YEARS * MONTH_DAYS)).chunk(month=-1)
        series = (by_month - means).chunk(day=-1, row=self.series_rows).data
        model = delayed(fit)(_spread(series))
        chunks = (DAYS - 1,), (1,) * series.numblocks[1], (1,)
        errors = da.map_blocks(misses, series, model, chunks=chunks, meta=meta.astype(np.int64))
        answer: Integers = errors.sum(axis=(1, 2)).compute()
        return answer

    def reference(self) -> str:
        januaries = [day for day in range(DAYS) if day // MONTH_DAYS % MONTHS == 0]

        def anomalies(days: Sequence[int], strip: int) -> Field:
            first = strip * REFERENCE_ROWS
            rows = range(first - 1, min(first + REFERENCE_ROWS, self.rows) + 1)
            raw = _read(days, rows, self.size.seed)
            raw[:, [not 0 <= row < self.rows for row in rows]] = 0
            return _less_means(blur(raw)[:, 1:-1])

        def spread(strip: int) -> Any:
            return _spread(anomalies(januaries, strip))

        def errors(strip: int) -> Any:
            return misses(anomalies(range(DAYS), strip), model).ravel()

        strips = math.ceil(self.rows / REFERENCE_ROWS)
        model = fit(pooled_total(strips, spread))
        return digest(pooled_total(strips, errors).tobytes())

    def one_part(self) -> Callable[[int], object]:
        """Reads a month's tile of about as many values, as the job does, and calls it a series."""
        model, rows = fit(np.array([self.size.seed])), self.series_rows * YEARS * MONTHS

        def work(part: int) -> None:
            tile = _read(range(MONTH_DAYS), range(part * rows, (part + 1) * rows), self.size.seed)
            misses(_less_means(blur(tile).reshape(DAYS, -1, COLUMNS)), model)

        return work


def read_tile(seed: int, block_info: Any = None) -> Field:
    days, rows, _ = block_info[None]["array-location"]
    return _read(range(*days), range(*rows), seed)


def blur(field: Field) -> Field:
    blurred: Field = 2 * field + np.roll(field, 1, axis=1) + np.roll(field, -1, axis=1)
    return blurred


def misses(series: Field, model: Words) -> Integers:
    """Each day's forecast follows from the sum of all days before, so it needs the whole series."""
    forecasts = model[series.cumsum(axis=0, dtype=np.int32) & (model.size - 1)] & np.uint64(1023)
    errors = np.abs(forecasts[:-1].astype(np.int32) - series[1:])
    sums: Integers = errors.sum(axis=(1, 2), dtype=np.int64, keepdims=True)
    return sums


def _read(days: Sequence[int], rows: range, seed: int) -> Field:
    places = np.array(rows)[:, None] * (DAYS * COLUMNS) + np.arange(COLUMNS)
    field = np.empty((len(days), *places.shape), np.int32)
    for values, day in zip(field, days, strict=True):
        values[:] = drawn_at(places + day * COLUMNS, seed) % 1000 + day % (MONTHS * MONTH_DAYS)
    return field


def _less_means(field: Field) -> Field:
    """The days are the same whole months of every year."""
    by_month = field.reshape(YEARS, -1, MONTH_DAYS, *field.shape[1:])
    means = by_month.sum(axis=(0, 2), dtype=np.int32, keepdims=True) // (YEARS * MONTH_DAYS)
    anomalies: Field = (by_month - means).reshape(field.shape)
    return anomalies


def _spread(series: Any) -> Any:
    return abs(series[:FITTED_DAYS]).sum(axis=(1, 2), dtype=np.int64)
