"""The room that the journal keeps for a full disk."""

import contextlib

from slackwater.runtime.scheduler.state.journal import Journal
from tests.cluster.rig import eventually


def test_a_deleted_ballast_is_made_again(tmp_path):
    with contextlib.closing(Journal(tmp_path)):
        eventually((ballast := tmp_path / "ballast").exists)
        ballast.unlink()
        eventually(ballast.exists)
