"""A task must be charged only for what it has added to a file system in memory."""

import subprocess
import time

import pytest

from slackwater.client.errors import TaskMemoryError
from tests.cluster.rig import MIB
from tests.deploy.processes import eventually


@pytest.fixture
def tmpfs(tmp_path_factory):
    """One that no other test fills or empties."""
    path = tmp_path_factory.mktemp("tmpfs")
    if subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1g", "none", path]).returncode:
        pytest.skip("it takes root to mount a tmpfs")
    yield path
    subprocess.run(["umount", "-l", path], check=True)


@pytest.mark.parametrize("others", [0, 300 * MIB])
def test_programs_that_rewrite_one_file_are_not_charged_for_anothers(tmpfs, fleet, others):
    (source := fleet.folder / "source").write_bytes(bytes(2 * MIB))

    def train():
        for _ in range(200):
            subprocess.run(["cp", source, tmpfs / "checkpoint"], check=True)
            (tmpfs / "begun").touch()
            while not (tmpfs / "go").exists():
                time.sleep(0.01)
        return "trained"

    result = fleet.start(1).submit(train)
    eventually((tmpfs / "begun").exists)
    (tmpfs / "another").write_bytes(bytes(others))
    (tmpfs / "go").touch()
    assert result.result(120) == "trained"


@pytest.mark.parametrize("earlier", [0, 110 * MIB])
def test_a_line_added_to_a_log_does_not_count_as_the_whole_log(tmpfs, fleet, earlier):
    (tmpfs / "log").write_bytes(bytes(earlier))

    def work():
        with open(tmpfs / "log", "a") as log:
            log.write("begun")
        return len(b"x" * (140 * MIB))

    assert fleet.start(1).submit(work).result(60) == 140 * MIB


def test_what_is_added_to_an_older_file_still_counts(tmpfs, fleet):
    (tmpfs / "log").write_bytes(bytes(MIB))

    def work():
        for _ in range(110):
            subprocess.run(f"head -c {MIB} /dev/zero >> {tmpfs}/log", shell=True, check=True)
        return len(b"x" * (140 * MIB))

    assert isinstance(fleet.start(1).submit(work).exception(120), TaskMemoryError)
