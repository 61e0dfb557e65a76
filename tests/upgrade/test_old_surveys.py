"""The blocks and surveys that 0.5 stored give what Dask's own steps give."""

import lzma
import pickle
from pathlib import Path

import dask.dataframe as dd
import pytest
from dask.dataframe.dask_expr._shuffle import TaskShuffle

from slackwater.exchange import frames, sharing, steps, surveys
from tests.exchange.test_differential import describe_with_blocks, parts
from tests.upgrade.write_surveys import KINDS, MAX_BRANCH, OUTPUTS, SOURCES, source


def describe(frame):
    return describe_with_blocks(frame), sharing.by_rows(frame)


@pytest.mark.parametrize("is_made_again", [False, True])
@pytest.mark.parametrize("outputs", OUTPUTS)
@pytest.mark.parametrize("kind", KINDS)
def test_outputs_are_dasks(kind, outputs, is_made_again):
    with lzma.open(Path(__file__).with_name("surveys-6.pickle.xz")) as file:
        blocks, survey = pickle.load(file)[kind, outputs]
    if is_made_again:
        notes = steps.section(blocks, outputs)
        survey = steps.join(surveys.survey, notes, survey.route, list(range(SOURCES + 1)))

    def shuffled():
        frame = dd.from_map(source, range(SOURCES), args=[kind, outputs], enforce_metadata=False)
        shuffle = TaskShuffle(frame, "_partitions", outputs, False, {"max_branch": MAX_BRANCH})
        return dd.dask_expr.new_collection(shuffle)

    meta = source(0, kind, outputs)[:0]
    for output, wanted in enumerate(parts(shuffled, 0)):
        section = steps.section(blocks, output)
        got = steps.join(frames.join, section, "_partitions", meta, frames.KEPT, output, survey)
        assert describe(got) == describe(wanted)
