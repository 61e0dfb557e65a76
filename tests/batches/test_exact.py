"""Each row of the table of exact operations, on each family of types, against the whole.

One row is null, and one text is not ASCII, so most parts have neither. pandas takes other ways for
over a million rows. Those limits are lowered here, unless EXACT_ROWS=1100000 gives as many.
"""

import datetime
import operator
import os
import pickle
import random
import warnings
from functools import cache
from itertools import pairwise

import dask
import dask.dataframe as dd
import numpy as np
import pandas as pd
import pyarrow as pa
import pytest
from dask.dataframe.dask_expr import _expr, _shuffle
from dask.task_spec import Task, TaskRef
from pandas.core import algorithms
from pandas.core.computation import expressions

from slackwater.dask_compat import by_row
from slackwater.dask_compat.batches import buckets, steps
from slackwater.dask_compat.batches.pipeline import Pipeline
from slackwater.dask_compat.exact import LOOKS_AT, Operation, Types, family_of, is_listed
from slackwater.dask_compat.exchanges import files
from slackwater.exchange.slices import are_alike
from tests.exchange.kinds import arrow
from tests.exchange.test_differential import parts
from tests.exchange.test_skew import describe

from .programs import check, seeds

ROWS = int(os.environ.get("EXACT_ROWS", 120))
WORDS = np.array(["1", "22", "Ab 3", "", " x_y ", str(2**60 + 1), "2020-01-02", "1s"], object)
DAY = pd.Timestamp("1970-01-04")


def words(n, null, some=WORDS):
    return np.where(null, None, np.where(np.roll(null, 1), "é٣ ß\n", some[n % len(some)]))


def times(n, null, unit="M8[us]"):
    return np.where(null, None, n.astype(unit[:2] + "[D]")).astype(unit)


def of_arrow(kind, values, null):
    return pd.arrays.ArrowExtensionArray(pa.array(values, mask=null).cast(kind))


COLUMNS = {
    "int": lambda n, null: n,
    "large": lambda n, null: n + 2**60,
    "uint": lambda n, null: (n + 2**60).astype("u8"),
    "short": lambda n, null: n.astype("i4"),
    "float": lambda n, null: np.where(null, np.nan, n / 3),
    "single": lambda n, null: np.where(null, np.nan, n / 10).astype("f4"),
    "bool": lambda n, null: n > 3,
    "Int": lambda n, null: pd.arrays.IntegerArray(n + 2**60 * (n % 2), null),
    "Float": lambda n, null: pd.arrays.FloatingArray(n / 3, null),
    "boolean": lambda n, null: pd.arrays.BooleanArray(n > 3, null),
    "arrow int": lambda n, null: of_arrow(pa.int64(), n + 2**60 * (n % 2), null),
    "arrow id": lambda n, null: of_arrow(pa.int64(), n, null),
    "arrow float": lambda n, null: of_arrow(pa.float64(), n / 3, null),
    "arrow nan": lambda n, null: of_arrow(pa.float64(), np.where(n == 2, np.nan, n), null),
    "Nan": lambda n, null: pd.arrays.FloatingArray(np.where(n == 2, np.nan, n), null),
    "arrow bool": lambda n, null: of_arrow(pa.bool_(), n > 3, null),
    "time": times,
    "zoned": lambda n, null: pd.DatetimeIndex(times(n, null), tz="UTC").tz_convert("Asia/Tokyo"),
    "delta": lambda n, null: times(n, null, "m8[us]"),
    "arrow time": lambda n, null: of_arrow(pa.timestamp("us"), n.astype("M8[s]"), null),
    "arrow date": lambda n, null: of_arrow(pa.date32(), n.astype("M8[D]"), null),
    "period": lambda n, null: pd.DatetimeIndex(times(n, null)).to_period("D"),
    "interval": lambda n, null: pd.arrays.IntervalArray.from_arrays(n, n + 1),
    "str": lambda n, null: pd.Series(words(n, null), dtype="str"),
    "string": lambda n, null: pd.array(words(n, null), "string[pyarrow]"),
    "digits": lambda n, null: pd.array(np.where(null, "0.5", WORDS[n % 2 * 5]), "string[pyarrow]"),
    "arrow text": lambda n, null: arrow(pa.string(), words(n, null)),
    "category": lambda n, null: pd.Categorical.from_codes(
        np.where(null, -1, n % 3), [1, 2**60 + 1, 3]
    ),
    "objects": lambda n, null: pd.Series(words(n, null), dtype=object),
    "flags": lambda n, null: pd.Series(np.where(null, None, n > 3), dtype=object),
    "dates": lambda n, null: pd.Series(times(n, null, "M8[D]").astype(object), dtype=object),
}
SCALARS = [3, 0.1, 2**60 + 1, True, "22", DAY, pd.Timedelta(days=3), datetime.date(1970, 1, 4)]
AMONG = [[1, 3], [1, None], [0.1, 1.0], [2**60 + 1], [2.0**60], ["1", "22"], [True], [DAY], {1, 3}]
AMONG += [[np.nan], [pd.NaT], [1, "22"], [], (0.1, 2**60 + 1)]
TYPES = ["i8", "f8", "f4", "bool", "Int64", "Float64", "int64[pyarrow]", "double[pyarrow]", "str"]
TYPES += ["string[pyarrow]", "category", "M8[s]"]
ARGUMENTS = dict.fromkeys(["startswith", "endswith", "removeprefix", "removesuffix", "join"], "2")
ARGUMENTS |= dict.fromkeys(["get", "__getitem__", "center", "ljust", "rjust", "pad", "zfill"], 3)
ARGUMENTS |= dict.fromkeys(["floor", "ceil", "round"], "2D") | {"slice": 1, "slice_replace": 1}
ARGUMENTS |= {"strftime": "%Y %d", "tz_convert": "UTC"}
PATTERNS = ["(2)", "([a-z]*)", r"(\d|[[:alpha:]])", "($)", r"(\b)"]


def with_each(functions, operands):
    return [lambda x, f=f, e=e: f(x, x if e is ... else e) for f in functions for e in operands]


def operators(names):
    return with_each([getattr(operator, each) for each in names.split()], [*SCALARS, ...])


def calls(operation):
    """Of each method and property that is listed."""

    def call(x, accessor, name, *args, **options):
        found = getattr(getattr(x, accessor), name)
        return found(*args, **options) if callable(found) else found

    for (accessor, name), own in by_row.ATTRIBUTES.items():
        given = [[ARGUMENTS[name]] if name in ARGUMENTS else []]
        if name in ("contains", "match", "fullmatch", "count", "extract", "findall", "replace"):
            given = [[each, "-"][: 1 + (name == "replace")] for each in PATTERNS]
        given = [["NFKD"]] if (accessor, name) == ("str", "normalize") else given
        options = {"regex": True} if name == "replace" else {}
        for args in given if own is operation else ():
            yield lambda x, all=(accessor, name, *args), o=options: call(x, *all, **o)


def hashed(x):
    frame = x.to_frame().expr
    return _shuffle.AssignPartitioningIndex(frame, ["x"], "to", 7, frame._meta, False)


def searched(x):
    divisions = x.compute().dropna().drop_duplicates().sort_values().reset_index(drop=True)
    return _shuffle._SetPartitionsPreSetIndex(x.expr, divisions)


USES = {
    Operation.MOVE: [lambda x: x.to_frame(), lambda x: x.to_frame().assign(y=x, z=1)],
    Operation.FILTER: [lambda x: x[x]],
    Operation.NULLS: [lambda x: x.isna(), lambda x: x.dropna(), lambda x: x.to_frame().dropna()],
    Operation.COMPARE: [*operators("eq lt"), *with_each([lambda x, e: x.between(e, e)], SCALARS)],
    Operation.LOGIC: [*with_each([operator.and_, operator.xor], [True, 3, ...]), operator.inv],
    Operation.ARITHMETIC: operators("add sub mul truediv floordiv mod"),
    Operation.ROUND: [operator.neg, lambda x: x.abs(), lambda x: x.round(1)],
    Operation.REPLACE: [
        *with_each(
            [
                lambda x, e: x.fillna(e),
                lambda x, e: x.clip(e),
                lambda x, e: _expr.Where(x.expr, x.notnull().expr, e),
            ],
            [3, 0.1, True, "22", DAY],
        ),
        *calls(Operation.REPLACE),
    ],
    Operation.ISIN: with_each([lambda x, e: x.isin(e)], [*AMONG, ...]),
    Operation.MAP: with_each(
        [lambda x, e: x.map(e, meta=("x", float))], [{1: 0.5}, {2**60 + 1: 0.5}, {"22": "a"}]
    ),
    Operation.CAST: with_each([lambda x, e: x.astype(e)], TYPES),
    Operation.TO_TIME: [
        lambda x: dd.to_datetime(x, format="ISO8601", errors="coerce"),
        lambda x: dd.to_datetime(x, format="%d", errors="coerce"),
        lambda x: dd.to_timedelta(x, "ns", errors="coerce"),
        lambda x: dd.to_timedelta(x, errors="coerce"),
    ],
    **{each: [*calls(each)] for each in (Operation.TEXT_TEST, Operation.TEXT, Operation.TIME)},
    Operation.HASH: [hashed],
    Operation.SEARCH: [searched],
}


@pytest.fixture(autouse=True)
def _long_and_quiet(monkeypatch):
    if ROWS < 10**6:
        monkeypatch.setattr(algorithms, "_MINIMUM_COMP_ARR_LEN", ROWS - 1)
        monkeypatch.setattr(expressions, "_MIN_ELEMENTS", ROWS - 1)
    settings = {"dataframe.convert-string": False, "scheduler": "sync"}
    with warnings.catch_warnings(action="ignore"), dask.config.set(settings):
        yield


@cache
def column(kind, rows=ROWS):
    n = np.random.default_rng(0).integers(0, 9, rows)
    return pd.Series(COLUMNS[kind](n, np.arange(rows) == 5), name="x")


def run(expr, rows):
    """Its result for these of the source's rows, and whether the table allows that."""
    values = {}

    def value_of(each):
        for other in each.dependencies():
            values[other._name, 0] = value_of(other)
        if type(each) is _expr._DelayedExpr:
            return each.obj.compute()
        return steps.task_for(each, "key")(values) if each.dependencies() else rows

    return (result := value_of(expr)), steps.check_of(expr).holds(values, result)


def are_equal(one, other):
    """pandas' `equals` takes 1 for 1.0 among objects, and no NaN of Arrow's for another."""
    frames = (each.to_frame() if each.ndim == 1 else each for each in (one, other))
    pairs = zip(*([column for _, column in each.items()] for each in frames), strict=True)
    return all(
        (a.equals(b) or a.astype(object).equals(b.astype(object)))
        and describe(a.head(200)) == describe(b.head(200))
        for a, b in pairs
    )


def is_cut_exactly(use, source, rows):
    """None if it is left whole, as it also is if parts raise or differ in their types."""
    try:
        expr = getattr(made := use(source), "expr", made)
        if steps.labels_of(expr) is None:
            return None
        edges = pairwise([0, 5, 6, len(rows) // 2, len(rows)])
        found = [run(expr, rows.iloc[start:stop]) for start, stop in edges]
    except Exception:
        return None
    if not all(holds for _, holds in found):
        return None
    first, *_ = results = [each for each, _ in found if len(each)] or [found[0][0]]
    if not all(are_alike(first, each) for each in results):
        return None
    try:
        return are_equal(pd.concat(results), run(expr, rows)[0])
    except Exception:
        return False


@pytest.mark.parametrize("operation", USES)
def test_parts_give_what_the_whole_gives(operation):
    wrong, cut = [], Types(0)
    for kind in COLUMNS:
        family = family_of((rows := column(kind)).dtype)
        if family not in LOOKS_AT[operation]:
            continue
        source = dd.from_pandas(rows.head(120), 1)
        found = [is_cut_exactly(each, source, rows) for each in USES[operation]]
        wrong += [(kind, at) for at, each in enumerate(found) if each is False]
        cut |= family if any(found) else Types(0)
    assert not wrong
    assert cut


@pytest.mark.parametrize("kind", COLUMNS)
def test_equal_keys_meet_in_a_bucket(kind):
    keys = column(kind).to_frame()
    batches = ((each, each) for each in (keys.iloc[: ROWS // 2], keys.iloc[ROWS // 2 :]))
    if is_listed(Operation.DEAL, keys.dtypes):
        distinct = sum(len(each.x.unique()) for each, _ in buckets.dealt(batches, 5))
        assert distinct == len(keys.x.unique())
    else:
        with pytest.raises(buckets.CannotSliceError):
            buckets.dealt(batches, 5)


PROGRAMS = {
    "join": lambda f, g: f.merge(g.drop_duplicates(["x"]).assign(m=1), on="x"),
    "large join": lambda f, g: f.merge(g, on=["x", "n"]),
    "distinct": lambda f, g: f.drop_duplicates(["x"], split_out=1),
    "count": lambda f, g: f.x.nunique(split_out=1),
    "sort": lambda f, g: f.sort_values("x"),
    "sort by two": lambda f, g: f.sort_values(["x", "k"], ascending=False),
    "index": lambda f, g: f.set_index("x"),
    "shuffle": lambda f, g: f.shuffle("x", npartitions=3),
    "groups": lambda f, g: f.groupby("x", dropna=False, sort=True, observed=True).u.sum(),
    "counts": lambda f, g: f.x.value_counts(split_out=1),
    "largest": lambda f, g: f.nlargest(3, "x"),
    "own values": lambda f, g: f[~f.k.isin(f.n)],
    "among": lambda f, g: f[f.x.isin([1, None])],
}
STORED = [each for each in COLUMNS if each not in ("category", "uint")]


def stored(path, kind, rows=600):
    rng = np.random.default_rng(1)
    others = {"n": rng.permutation(rows), "k": rng.integers(0, 2 * rows, rows)}
    pd.DataFrame({"x": column(kind, rows), "u": rng.random(rows), **others}).to_parquet(path)
    return dd.read_parquet(path)


def compare(monkeypatch, tmp_path, name, kind):
    one, other = (stored(tmp_path / f"{each}.parquet", kind) for each in "ab")
    check(monkeypatch, random.Random(name), lambda: PROGRAMS[name](one, other), 12_000)


@seeds(2 * len(PROGRAMS))
def test_a_small_cap_gives_what_a_large_one_gives(monkeypatch, tmp_path, seed):
    """BATCH_ROUNDS=15 gives each program each type."""
    turn, at = divmod(seed, len(PROGRAMS))
    compare(monkeypatch, tmp_path, list(PROGRAMS)[at], STORED[(turn + 2 * at) % len(STORED)])


@pytest.mark.parametrize(
    ("name", "kind"),
    [
        ("large join", "arrow int"),
        ("large join", "int"),
        ("distinct", "arrow id"),
        ("distinct", "arrow int"),
        ("join", "arrow int"),
        ("count", "arrow bool"),
        ("own values", "int"),
        ("among", "float"),
        ("sort", "period"),
        ("sort", "interval"),
    ],
)
def test_what_once_depended_on_the_cap(monkeypatch, tmp_path, name, kind):
    monkeypatch.setattr(algorithms, "_MINIMUM_COMP_ARR_LEN", 599)
    compare(monkeypatch, tmp_path, name, kind)


@pytest.mark.parametrize("name", ["own values", "among"])
def test_files_of_one_partition(monkeypatch, tmp_path, name):
    monkeypatch.setattr(files, "LEAST_APART", 0)
    monkeypatch.setattr(algorithms, "_MINIMUM_COMP_ARR_LEN", 50)
    for at in range(2):
        n = np.arange(50) + 50 * at
        columns = {"x": np.where(n % 9, 1.0 * n, np.nan), "n": n, "k": 120 - n}
        pd.DataFrame(columns | dict.fromkeys("abcdefgh", n)).to_parquet(tmp_path / f"{at}.parquet")
    frame = dd.read_parquet(tmp_path, columns=["x", "n", "k"]).repartition(npartitions=1)
    check(monkeypatch, random.Random(1), lambda: PROGRAMS[name](frame, None), 1 << 30)


@pytest.mark.parametrize("is_ordered", [False, True])
def test_given_categories_keep_their_order(monkeypatch, tmp_path, is_ordered):
    sizes = pd.CategoricalDtype(["small", "medium", "large"], is_ordered)
    rows = pd.DataFrame({"size": np.resize(sizes.categories, 900), "n": range(900)})
    rows.to_csv(path := tmp_path / "rows.csv", index=False)
    frame = dd.read_csv(path, blocksize=None, dtype={"size": sizes})
    assert check(monkeypatch, random.Random(1), lambda: frame[frame.n > 5], 12_000)["_Csv"]


def test_no_frame_is_sliced_by_label(monkeypatch, tmp_path):
    """As pandas 2 does with `frame[:0]`, if its labels are floats."""
    for at in range(3):
        frame = pd.DataFrame({"k": np.arange(900 if at == 0 else 9)})
        frame.set_axis(frame.k.to_numpy() / 9).to_parquet(tmp_path / f"{at}.parquet")
    shuffled = dd.read_parquet(tmp_path).shuffle("k", max_branch=2)
    monkeypatch.setattr(pd.DataFrame, "_getitem_slice", lambda frame, key: frame.loc[key])
    monkeypatch.setattr(buckets.sizes, "memory_limit", lambda: 12_000)
    assert sum(map(len, parts(lambda: shuffled, 1))) == 918


@pytest.mark.parametrize("cap", [6_000, 1 << 30])
@pytest.mark.parametrize("source", ["reduction", "merge"])
def test_text_is_split_after_a_step_that_has_no_cutter(monkeypatch, source, cap):
    table = pd.DataFrame({"k": np.arange(400) % 90, "t": pd.array(["a b", "c"] * 200, "string")})
    frame = dd.from_pandas(table, 4)
    if source == "reduction":
        texts = frame.groupby("k").t.head(1)
    else:  # a level and an index are its keys
        other = dd.from_pandas(table.head(90).set_index("k").add_suffix("2"), 3, sort=False)
        texts = frame.rename_axis("i").merge(other, left_on="i", right_on="k", broadcast=False).t
    check(monkeypatch, random.Random(0), lambda: texts.str.split().str.len(), cap)


def test_an_error_in_a_cutter_leaves_its_task_whole():
    def refuse(task, values):
        raise ValueError

    tasks = {"sum": Task("sum", sum, TaskRef("rows"))}
    assert Pipeline(["rows"], tasks, {}, {"sum": refuse})([1, 2]) == 3


def test_a_pipeline_of_an_earlier_release_runs():
    stored = Pipeline(["rows"], {"sum": Task("sum", sum, TaskRef("rows"))}, {}, {})
    del stored.is_part, stored.checks
    assert pickle.loads(pickle.dumps(stored))([1, 2]) == 3
