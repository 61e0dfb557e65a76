"""Encoded columns come back bit for bit, in whatever ways their sources chose."""

import random

import dask.dataframe as dd
import numpy as np
import pandas as pd
import pytest

from slackwater.exchange import encodings, frames, steps
from slackwater.exchange.slices import Side

from .test_differential import check, describe_with_blocks, in_two_hops, random_operation

DAY = 86_400 * 10**9
WORDS = {  # each with the most bytes that a row should take
    "days": (lambda n: 20_000 * DAY + n % 3000 * DAY, 2),
    "far off": (lambda n: -(2**62) + n, 3),
    "constant": (lambda n: n * 0 + 2**50, 1),
    "prices": (lambda n: ((n % 20_000 - 5000) / 100).view("i8"), 2),
    "whole floats": (lambda n: np.where(n % 5, n % 100, np.nan).view("i8"), 1),
    "missing times": (lambda n: np.where(n % 5, 20_000 * DAY + n % 100 * DAY, -(2**63)), 1),
    "floats": (lambda n: np.sqrt(n + 0.5).view("i8"), 8),
    "any bits": (lambda n: n * 0x5851F42D4C957F2D, 8),
    "small": (lambda n: n % 100, 1),
}
ODD_WORDS = [-(2**63), 2**63 - 1, 0, 1, -1, *np.array([np.inf, -np.nan, 1e300, 0.125]).view("i8")]
TEXTS = {
    "few": (lambda n: ["", "paid", "left at the door", "é"][n % 4], 1),
    "numbered": (lambda n: f"customer-{n}", 5),
    "hex": (lambda n: f"{n * 0x9E3779B97F4A7C15 % 2**64:x}", 9),
    "pages": (
        lambda n: "/articles/of/" + "".join(chr(97 + n // 26**at % 26) for at in range(4)),
        5,
    ),
    "any": (lambda n: chr(33 + n % 90) + str(n), 8),
    "empty": (lambda n: "", 1),
}
ODD_TEXTS = ["", None, "customer-", "c", "customer-1x", "\0", "/articles/of/" * 40]


def frame_of(numbers, word, text, outputs):
    texts = pd.array(list(map(TEXTS[text][0], numbers.tolist())), "string[pyarrow]")
    return pd.DataFrame({"word": WORDS[word][0](numbers), "text": texts, "to": numbers % outputs})


def cut(frame):
    return frames.cut_encoded(frame, "to", frame[:0], frames.DROPPED)


@pytest.mark.parametrize("seed", range(20))
def test_each_output_gets_its_rows(seed):
    pick, rng = random.Random(seed), np.random.default_rng(seed)
    sources, outputs = [], pick.choice([1, 5, 40])
    for _ in range(6):
        numbers = rng.integers(10**6, size=pick.choice([0, 3, 5000, 9000]))
        frame = frame_of(numbers, pick.choice([*WORDS]), pick.choice([*TEXTS]), outputs)
        for column, odd in ("word", ODD_WORDS), ("text", ODD_TEXTS):
            if len(frame) and pick.random() < 0.5:
                frame.loc[pick.choice([0, 1, len(frame) - 1]), column] = pick.choice(odd)
        sources.append(frame.assign(flag=frame.word % pick.choice([1, 2]) > 0)[seed % 2 :])
    whole, met = pd.concat(sources), steps.meet(outputs, *map(cut, sources))
    for output, regrouped in list(enumerate(in_two_hops(outputs, *map(cut, sources))))[:5]:
        expected = whole[whole.to == output].reset_index(drop=True)
        for section in steps.section(met, output), regrouped:
            got = frames.output_of(section, "to", whole[:0], frames.DROPPED, output, None)
            pd.testing.assert_frame_equal(got, expected, check_exact=True)


@pytest.mark.parametrize(
    ("word", "text"), [*((each, "empty") for each in WORDS), *(("small", each) for each in TEXTS)]
)
def test_usual_columns_take_few_bytes(word, text):
    frame = frame_of(np.random.default_rng(0).integers(10**6, size=20_000), word, text, 4)
    most = WORDS[word][1] + TEXTS[text][1] + 0.1
    assert steps.divide(cut(frame), 0, 4).size < most * len(frame)


def test_an_unopened_output_knows_how_long_its_text_is():
    frame = pd.DataFrame({"text": pd.array(["long" * 100] * 10_000, "string[pyarrow]"), "to": 0})
    section = steps.section(steps.meet(1, cut(frame)), 0)
    side = Side(section, "to", frame[:0], frames.DROPPED, 0, None)
    assert 100 * side.stored_size < frame.text.array.nbytes <= side.frame_size


def test_a_shuffle_is_encoded(monkeypatch):
    sizes, divide = [], steps.divide

    def measured(*arguments):
        sizes.append((block := divide(*arguments)).size)
        return block

    monkeypatch.setattr(steps, "divide", measured)
    frame = frame_of(np.arange(40_000), "days", "numbered", 50)
    check(lambda: dd.from_pandas(frame, 2).shuffle("to"), describe_with_blocks, all_hops=[1])
    assert 0 < sum(sizes) < 12 * len(frame)


@pytest.mark.parametrize("seed", range(100, 110))
def test_random_dataframes(seed, monkeypatch):
    for name, value in {"LEAST_ROWS": 1, "LEAST_IN_A_PIECE": 0, "MOST_FOR_TABLES": 99}.items():
        monkeypatch.setattr(encodings, name, value)
    check(random_operation(random.Random(seed)), describe_with_blocks)
