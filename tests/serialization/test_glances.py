"""A watch sees each edit that a value's digest does, and none where there is none."""

import random

import numpy as np
import pandas as pd
import pytest

from slackwater.serialization import contents
from slackwater.serialization.glances import Watch

EDITS = [
    "pass",
    "frame.iloc[at, 0] = number",
    "frame.iloc[at, 1] = str(number); frame.iloc[at, 1] = str(number + 1)",
    "frame.iloc[at, 2] = str(number)",
    "frame.iloc[at, 3] = str(number)",
    "frame.iloc[at, 4].append(number)",
    "frame.iloc[at, 5] = pd.Timestamp(number, unit='s')",
    "frame[f'new{at}'] = number / 2",
    "frame.index.name = str(number)",
    "frame.index = frame.index + 1",
    "frame.index = [*frame.index[::-1]]",
    "frame.columns = [*frame.columns[:5], str(number), *frame.columns[6:]]",
    "frame.attrs['note'] = number",
    "series.index = pd.date_range('2020', periods=5, freq=f'{number + 1}s')",
    "series.index = pd.MultiIndex.from_product([[number], pd.Categorical(range(at, at + 5))])",
    "series.name = str(number)",
    "series.iloc[at] = number",
    "numbers[at, ::2] = number",
    "texts[at] = None; texts[at] = str(number)",
]


@pytest.mark.parametrize("seed", range(3))
def test_it_sees_every_edit(seed):
    rng, words = random.Random(seed), [f"word {at}" for at in range(5)]
    columns = {str(kind): pd.Series(words, dtype=kind) for kind in (object, "string[python]", str)}
    others = {"lists": [[] for _ in words], "times": pd.date_range("2020", periods=5)}
    values = {
        "frame": pd.DataFrame({"numbers": range(5), **columns, **others}),
        "series": pd.Series(range(5)),
        "numbers": np.zeros((8, 10)).T[::2],
        "texts": np.array(words, object),
    }
    watch = Watch()
    for edit in rng.choices(EDITS, k=80):
        seen, digest = watch.digest(values), contents.digest(values)
        assert watch.digest(values) == seen is not None
        exec(edit, {**values, "pd": pd, "at": rng.randrange(5), "number": rng.randrange(10**6)})
        assert watch.digest(values) != seen or contents.digest(values) == digest is not None, edit
