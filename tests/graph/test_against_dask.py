"""Whatever Slackwater changes in Dask, the answers are those of Dask alone, to the last bit."""

import os

import dask
import numpy as np
import pandas as pd
import pytest

from slackwater.dask_compat.delayeds import optimise_delayed
from slackwater.dask_compat.expansion import joining
from tests.graph import layered_jobs
from tests.graph import rewritten_jobs as jobs
from tests.graph.plain_dask import answers_of

SEEDS = range(int(os.environ.get("SLACKWATER_TEST_PIPELINES", 24)))


@pytest.fixture(scope="module")
def folder(tmp_path_factory):
    jobs.write_files(folder := tmp_path_factory.mktemp("files"))
    return folder


@pytest.fixture(scope="module")
def expected(folder):
    answers = answers_of(jobs, SEEDS, folder)
    assert sum(isinstance(each, str) for each in answers.values()) < len(SEEDS) / 4  # errors
    return answers


def check(ours, theirs):
    if isinstance(theirs, np.ndarray):
        np.testing.assert_array_equal(ours, theirs, strict=True)
        return
    assert type(ours) is type(theirs)
    if isinstance(theirs, list):
        for pair in zip(ours, theirs, strict=True):
            check(*pair)
    elif isinstance(theirs, pd.Index):
        pd.testing.assert_index_equal(ours, theirs, exact=True)
    elif isinstance(theirs, pd.DataFrame | pd.Series):
        frames = pd.DataFrame(ours), pd.DataFrame(theirs)
        pd.testing.assert_frame_equal(*frames, check_exact=True, check_index_type=True)
    else:
        assert ours == theirs


@pytest.mark.parametrize("seed", SEEDS)
def test_a_seeded_job_gives_plain_dasks_answer(client, folder, expected, seed):
    with client.as_current():
        check(jobs.run(seed, folder), expected[seed])


@pytest.fixture(scope="module")
def layered_answers():
    answers = answers_of(layered_jobs, range(4 * len(SEEDS)))
    given = {seed: each for seed, each in answers.items() if not isinstance(each, str)}
    assert len(given) > 0.9 * len(answers)  # Dask fails on the others
    return given


@pytest.mark.parametrize("many", [0, joining.MANY_BLOCKS])
def test_seeded_layers_give_plain_dasks_answers(machine, layered_answers, monkeypatch, many):
    monkeypatch.setattr(joining, "MANY_BLOCKS", many)
    with dask.config.set(scheduler=machine.get, delayed_optimize=optimise_delayed):
        for seed, answer in layered_answers.items():
            check(layered_jobs.run(seed), answer)


@pytest.mark.parametrize("first", [1, 4])
def test_so_they_do_on_a_cluster(client, layered_answers, first):
    with client.as_current():
        for seed in [*layered_answers][first::8]:
            check(layered_jobs.run(seed), layered_answers[seed])
