"""A second run leaves every older file, object and table as it was, and gives the first run's
value or a loud error. A result that was saved has no second run.
If the first run changed nothing, the second may still create and append.

To try other programs, set SECOND_RUN_SEEDS to a range such as 1000:3000.
"""

import os

import pytest

from tests.second_runs.steps import STEPS
from tests.second_runs.trial import Trial, servers

FIRST, END = map(int, os.environ.get("SECOND_RUN_SEEDS", f"0:{len(STEPS)}").split(":"))


@pytest.mark.filterwarnings("ignore:.*so it runs again")
@pytest.mark.parametrize("is_saved", [False, True])
def test_a_finished_task_never_changes_the_world_again(tmp_path, is_saved):
    with servers(tmp_path) as (fleet, s3, uri):
        flags = [] if is_saved else ["--saved-per-user=0"]
        trial = Trial(fleet, s3, uri, fleet.start(1, *flags, cap="6GiB", slots=4))
        for seed in range(FIRST, END):
            trial.add(seed, [list(STEPS)[seed % len(STEPS)]])
        trial.run_first()
        trial.do_later_work()
        fleet.restart("w0")
        trial.judge(trial.ask_again(), is_saved)
    assert not trial.faults, "\n".join(trial.faults)
    assert is_saved or trial.outcomes["second runs"] == END - FIRST
