"""A dataframe night: uneven files, Zipf keys, a hot table, a shuffle, a fit and scoring."""

from __future__ import annotations

from collections.abc import Callable
from functools import partial
from itertools import pairwise
from typing import Any

import dask.dataframe as dd
import numpy as np
import pandas as pd
from dask.delayed import delayed

from benchmarks.compare.nights.night import Integers, Night, drawn_at, fit, pooled_total
from slackwater.bench.kernels import SUMMARY_WORDS, Words, total
from slackwater.bench.workload import Size, digest
from slackwater.config.limits import MIB

ITEMS = 4_000_000  # 92 MiB of catalogue
ID_STEP = 7  # ids are no row numbers
PRIME = 1_000_003  # multiplying by it, modulo a count, shuffles a range
ROW_BYTES = 88  # as kept
RUN_ROWS = 2**16  # in order of visitors, no visitor's rows cross a multiple of this
SITES = [f"site-{number:03}-" + "w" * (number % 11) for number in range(256)]


class Sessions(Night):
    """Clicks are priced from a catalogue and shuffled by visitor. Each visitor's history is kept
    until a model has been fitted to them all, and is then scored."""

    default_size = Size(nodes=8, slots=4, cap_mib=2048, part_mib=64, keep_mib=3072)
    imports = (__name__,)

    @property
    def parts(self) -> int:
        return max(2, self.kept_mib // self.size.part_mib)

    @property
    def rows(self) -> int:
        return max(1, self.kept_mib * MIB // ROW_BYTES // RUN_ROWS) * RUN_ROWS

    def compute(self) -> Words:
        seed, rows = self.size.seed, self.rows
        lengths = np.minimum(1 + np.random.default_rng(seed).pareto(2.0, self.parts), 6)
        ends = (rows * (lengths.cumsum() / lengths.sum())).astype(int).tolist()
        files = list(pairwise([0, *ends[:-1], rows]))
        meta = read_clicks((0, 0), rows, seed)
        clicks = dd.from_map(read_clicks, files, args=[rows, seed], meta=meta)
        meta = meta.assign(cents=0, shelf=0)
        clicks = clicks.map_partitions(with_prices, delayed(read_catalogue)(seed), meta=meta)
        kept = clicks.shuffle("visitor").map_partitions(with_history, meta=with_history(meta))
        parts = kept.persist().to_delayed()
        model = delayed(fit)(delayed(total)(*map(delayed(by_shelf), parts)))
        answer: Words = delayed(total)(*(delayed(by_shelf)(p, model) for p in parts)).compute()
        return answer

    def reference(self) -> str:
        """In NumPy alone, a run of whole visitors at a time."""
        seed, rows = self.size.seed, self.rows
        back, site_lengths = pow(PRIME, -1, rows), np.array([len(site) for site in SITES])
        prices, shelves = np.empty((2, ITEMS), np.int64)
        items, details = _catalogue(seed)
        prices[items], shelves[items] = details["price"], details["shelf"]

        def totals(model: Words | None, run: int) -> Words:
            first = run * RUN_ROWS
            times = (first * back % rows + np.arange(RUN_ROWS) * back) % rows
            times = np.sort(times.reshape(-1, 1 << _visit_bits(first)))  # a row for each visitor
            item, count, site = _click(times, seed)
            spent = (prices[item] * count).cumsum(axis=1)
            features = _feature(spent, np.diff(times, prepend=0), site_lengths[site])
            return _summed(shelves[item].ravel(), features.ravel(), model)

        model = fit(pooled_total(rows // RUN_ROWS, partial(totals, None)))
        return digest(pooled_total(rows // RUN_ROWS, partial(totals, model)).tobytes())

    def one_part(self) -> Callable[[int], object]:
        """As many rows as a partition has, of whole visitors, in order of time."""
        seed, rows, length = self.size.seed, self.rows, self.rows // self.parts
        catalogue, model = read_catalogue(seed), fit(np.array([seed]))
        shuffled = np.random.default_rng(seed).permutation(length)

        def work(part: int) -> None:
            times = np.arange(part * length, (part + 1) * length)
            clicks = _clicks(times, (part * length + shuffled) % rows, seed)
            kept = with_history(with_prices(clicks, catalogue))
            by_shelf(kept)
            by_shelf(kept, model)

        return work


def read_catalogue(seed: int) -> pd.DataFrame:
    """Its index is in no order."""
    items, details = _catalogue(seed)
    return pd.DataFrame(details, index=items * ID_STEP)


def read_clicks(span: tuple[int, int], rows: int, seed: int) -> pd.DataFrame:
    times = np.arange(*span)
    return _clicks(times, times * PRIME % rows, seed)


def with_prices(clicks: pd.DataFrame, catalogue: pd.DataFrame) -> pd.DataFrame:
    items = catalogue.loc[clicks["item"]]
    cents = clicks["count"] * items["price"].to_numpy()
    return clicks.assign(cents=cents, shelf=items["shelf"].to_numpy())


def with_history(clicks: pd.DataFrame) -> pd.DataFrame:
    clicks = clicks.sort_values(["visitor", "time"], ignore_index=True)
    visits = clicks.groupby("visitor")
    pause = clicks["time"] - visits["time"].shift(fill_value=0)
    return clicks.assign(spent=visits["cents"].cumsum(), pause=pause)


def by_shelf(clicks: pd.DataFrame, model: Words | None = None) -> Words:
    features = _feature(clicks["spent"], clicks["pause"], clicks["site"].str.len())
    return _summed(clicks["shelf"].to_numpy(), features.to_numpy(np.int64), model)


def _catalogue(seed: int) -> tuple[Integers, dict[str, Integers]]:
    lines = np.arange(ITEMS)
    prices, shelves = drawn_at(lines, seed + 1) % 10_000, drawn_at(lines, seed + 2) % SUMMARY_WORDS
    return lines * PRIME % ITEMS, {"price": prices, "shelf": shelves}


def _clicks(times: Integers, ranks: Integers, seed: int) -> pd.DataFrame:
    """`ranks` are the rows' places in order of visitors."""
    item, count, site = _click(times, seed)
    bits = _visit_bits(ranks)
    columns = {"time": times, "visitor": ranks >> bits << bits, "item": item * ID_STEP}
    sites = pd.array(SITES, dtype="string[pyarrow]").take(site)
    return pd.DataFrame({**columns, "count": count, "site": sites})


def _click(times: Integers, seed: int) -> tuple[Integers, Integers, Integers]:
    """The item, which follows Zipf's law, how many of it, and the site."""
    drawn = drawn_at(times, seed)
    return (drawn % ITEMS) >> ((drawn >> 32) % 20), 1 + (drawn >> 24) % 5, (drawn >> 12) & 255


def _visit_bits(ranks: Any) -> Any:
    """A visitor has from 4 to 8,192 rows."""
    return 2 + ranks // RUN_ROWS % 12


def _feature(spent: Any, pause: Any, site_length: Any) -> Any:
    return 31 * spent + pause + site_length


def _summed(shelves: Integers, features: Integers, model: Words | None) -> Words:
    values = features.view(np.uint64) if model is None else model[features % model.size]
    totals = np.zeros(SUMMARY_WORDS, np.uint64)
    np.add.at(totals, shelves, values)
    return totals
