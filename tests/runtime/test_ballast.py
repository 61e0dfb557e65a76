"""The room that the journal keeps for a full disk."""

import contextlib
import time

from slackwater.runtime.journal import Journal


def appears(path, seconds):
    deadline = time.monotonic() + seconds
    while not path.exists() and time.monotonic() < deadline:
        time.sleep(0.05)
    return path.exists()


def test_a_deleted_ballast_is_made_again(tmp_path):
    with contextlib.closing(Journal(tmp_path)):
        appears(ballast := tmp_path / "ballast", 60)
        ballast.unlink()
        assert appears(ballast, 5)
