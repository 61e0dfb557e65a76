import decimal

import numpy as np
import pandas as pd
import pyarrow as pa
import pytest
from dask.dataframe.dispatch import concat

from slackwater.exchange import blocks, frames, steps

OUTPUTS = 7


def are_intact(sections):
    arriving = blocks.Arriving(memoryview(sections))
    arriving.seen(len(sections) // 2)
    arriving.seen(len(sections))
    return arriving.is_intact


def every_kind(rows, seed):
    random = np.random.default_rng(seed)
    numbers = random.integers(0, 50, rows)
    words = [None if n % 7 == 0 else "é" * n for n in numbers]
    times = pd.to_datetime(numbers, unit="D")
    return {
        "int": numbers,
        "float": np.where(numbers % 5, numbers / 3, np.nan),
        "bool": numbers > 9,
        "complex": numbers * 1j,
        "str": pd.array(words, dtype="str"),
        "string": pd.array(words, dtype="string[pyarrow]"),
        "python string": pd.array(words, dtype="string[python]"),
        "arrow string": pd.array(words, dtype=pd.ArrowDtype(pa.string())),
        "arrow int": pd.array([n or None for n in numbers], dtype="int16[pyarrow]"),
        "arrow date": pd.array(times.date, dtype=pd.ArrowDtype(pa.date32())),
        "decimal": pd.array(
            [decimal.Decimal(int(n)) for n in numbers], dtype=pd.ArrowDtype(pa.decimal128(9, 2))
        ),
        "nullable": pd.array([n or None for n in numbers], dtype="Int32"),
        "boolean": pd.array([n > 9 if n else None for n in numbers], dtype="boolean"),
        "object": pd.Series([(n, [n]) if n % 2 else str(n) for n in numbers], dtype=object),
        "object text": pd.Series(words, dtype=object),
        "known": pd.Categorical(numbers, categories=range(60, -1, -1)),
        "unknown": pd.Categorical([f"{n}" for n in numbers]),
        "time": times,
        "zoned": times.tz_localize("UTC").tz_convert("Asia/Tokyo"),
        "delta": pd.to_timedelta(numbers, unit="s"),
        "period": times.to_period("D"),
        "interval": pd.arrays.IntervalArray.from_arrays(numbers, numbers + 1),
        "arrow list": pd.array([[n] for n in numbers], dtype=pd.ArrowDtype(pa.list_(pa.int64()))),
    }


def exchanged(sources, meta, ignore_index, teams):
    index = frames.DROPPED if ignore_index else frames.KEPT
    cut = [frames.cut(source, "to", meta, index) for source in sources]
    made = [steps.divide(rows, at, OUTPUTS, teams).tobytes() for at, rows in enumerate(cut)]
    for output in range(OUTPUTS):
        met, number = made, output
        if teams:
            number, team = divmod(output, teams)
            sections = [steps.section(made[at : at + 2], team) for at in range(0, len(made), 2)]
            met = [steps.regroup(each, -(-OUTPUTS // teams)).tobytes() for each in sections]
        section = steps.section(met[::-1], number)
        assert are_intact(section)
        yield steps.join(frames.join, section, "to", meta, index, output)


def check(sources, ignore_index, teams):
    for at, source in enumerate(sources):
        source["to"] = np.random.default_rng(at).integers(1, OUTPUTS, len(source), np.int8)
    for output, got in enumerate(exchanged(sources, sources[0][:0], ignore_index, teams)):
        pieces = [source[source["to"] == output] for source in sources]
        pieces = [piece for piece in pieces if len(piece)] or pieces[:1]
        wanted = concat(pieces, uniform=True, ignore_index=ignore_index)
        if ignore_index:
            wanted = wanted.reset_index(drop=True)
        pd.testing.assert_frame_equal(got, wanted, check_exact=True, check_freq=False)


@pytest.mark.parametrize("teams", [0, 3])
@pytest.mark.parametrize("kind", every_kind(0, 0))
def test_a_column_and_an_index_of_each_kind(kind, teams):
    columns = [every_kind(rows, seed)[kind] for seed, rows in enumerate([40, 0, 3, 90, 25])]
    check([pd.DataFrame({"x": column})[1:] for column in columns], True, teams)
    if kind not in ("arrow list", "object"):
        check([pd.DataFrame({"x": each, "y": 1}).set_index("x") for each in columns], False, teams)


def test_an_index_of_several_levels():
    sources = [pd.DataFrame(every_kind(30, seed))[["int", "str", "time"]] for seed in range(4)]
    check([source.set_index(["int", "str"]) for source in sources], False, 2)


def test_sources_whose_dtypes_differ_are_joined_as_pandas_would():
    values = [[1, 2, 3] * 9, [0.5] * 20, [4] * 20, [5] * 20]
    check([pd.DataFrame({"x": each}) for each in values], False, 2)


def test_only_data_is_sent():
    frame = pd.DataFrame({"x": np.arange(100_000), "to": np.arange(100_000) % OUTPUTS})
    block = steps.divide(frames.cut(frame, "to", frame[:0], frames.DROPPED), 1, OUTPUTS)
    assert block.size < 801_000


def test_a_changed_byte_is_noticed():
    frame = pd.DataFrame({"x": range(50), "to": 0})
    block = steps.divide(frames.cut(frame, "to", frame[:0], frames.DROPPED), 0, 1).tobytes()
    section = steps.section([block], 0)
    for at in range(len(section)):
        damaged = bytearray(section)
        damaged[at] ^= 1
        assert not are_intact(damaged)
