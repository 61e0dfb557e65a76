"""No step of a shuffle grows with its sources times its outputs."""

import random

import dask.dataframe as dd
import numpy as np
import pandas as pd
import pytest

from slackwater.exchange import frames, notes, sharing, steps, summaries
from slackwater.exchange.pieces import pieces_of
from slackwater.exchange.slices import Side

from . import kinds
from .test_differential import SEEDS, check, describe_with_blocks, parts


def test_a_note_does_not_grow_with_the_outputs():
    def note(width):
        route = notes.Route(width, width, 4, round(width**0.25), False)
        frame = pd.DataFrame({"to": np.random.default_rng(0).integers(0, width, 400_000)})
        return len(frames.cut(frame, "to", frame[:0], frames.DROPPED, route=route).note)

    assert note(20**4) < 1.5 * note(6**4) < 500


def test_no_task_takes_more_notes_than_the_limit(monkeypatch):
    taken, notes_of = [], summaries.notes_of

    def counted(runs):
        taken.append(len(found := list(notes_of(runs))))
        return found

    monkeypatch.setattr(summaries, "notes_of", counted)
    monkeypatch.setattr(summaries, "MOST_NOTES", 16)
    frame = dd.from_pandas(pd.DataFrame({"k": range(1000)}), 100)
    assert sum(map(len, parts(lambda: frame.shuffle("k", max_branch=4), 1))) == 1000
    assert sum(taken) == 100 and max(taken) == 16


def with_nulls(at):
    n = np.arange(40) + 40 * at
    return pd.DataFrame({"k": n, "x": n + 2**60 if at % 2 else n / 2, "y": n})


def test_two_types_take_as_few_concatenations_however_many_the_sources(monkeypatch):
    def joined(count):
        calls, concat = [], pd.concat
        frame = dd.from_map(with_nulls, range(count), enforce_metadata=False)
        with monkeypatch.context() as patch:
            patch.setattr(pd, "concat", lambda *a, **k: calls.append(1) or concat(*a, **k))
            parts(lambda: frame.shuffle("k", max_branch=4), 2)
        return len(calls) / count

    assert joined(64) < 1.2 * joined(16)


def test_regrouped_rows_are_in_order_though_the_survey_found_their_sources_alike():
    meta = with_nulls(0).assign(to=0)[:0]
    sources = [with_nulls(at).assign(to=0) for at in range(6)]
    cuts = (frames.cut(each, "to", meta, frames.DROPPED) for each in sources)
    blocks = [steps.divide(rows, at, 1, 1).tobytes() for at, rows in enumerate(cuts)]
    block = steps.regroup(steps.section(blocks, 0), 1, frames.may_mix).tobytes()
    section = steps.section([block], 0)
    assert len(pieces_of(section).starts) == 2
    side = Side(section, "to", meta, frames.DROPPED, 0, None)
    assert not side.is_uniform
    pd.testing.assert_frame_equal(side.whole(), pd.concat(sources, ignore_index=True))


@pytest.mark.parametrize("seed", SEEDS)
def test_columns_that_each_have_two_types_are_cast_as_in_dasks_steps(seed):
    pick = random.Random(seed)
    pairs = [pick.sample(pick.choice(kinds.FAMILIES), 2) for _ in range(pick.randint(1, 3))]
    count, most, rarity = pick.randint(5, 30), pick.choice([2, 5, 40]), pick.choice([0.1, 0.5])
    index, has_matrix = pick.choice(["int", "range from 0", "gaps", "days"]), pick.random() < 0.4
    sources = []
    for _ in range(count):
        n = np.array(pick.choices(range(60), k=pick.randint(0, most)), np.int64)
        columns = {"k": n}
        for at, pair in enumerate(pairs):
            columns[f"x{at}"] = kinds.column(pair[pick.random() < rarity], n)
            columns[f"y{at}"] = kinds.column(pair[0], n)
        frame = pd.DataFrame(columns, copy=pick.random() < 0.9)
        if has_matrix:
            matrix = pd.DataFrame(n[:, None] / [1, 2, 3], columns=[*"uvw"], copy=False)
            frame = pd.concat([frame, matrix], axis=1)
        sources.append(frame.set_axis(kinds.index(index, n, 0)))
    frame = dd.from_map(
        lambda at: sources[at].copy(deep=False),
        range(count),
        meta=sources[0][:0],
        enforce_metadata=False,
        label=f"table-{seed}",
    )
    options = {"npartitions": pick.choice([count, count, count - 3, count + 9])}
    options |= {"max_branch": pick.choice([2, 3, 4]), "ignore_index": pick.random() < 0.3}
    check(
        lambda: frame.shuffle("k", **options),
        lambda part: (describe_with_blocks(part), sharing.by_rows(part)),
    )
