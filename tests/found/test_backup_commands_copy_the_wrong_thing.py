"""A backup that the documented commands make has the work, and restoring it brings that back."""

import shutil

from slackwater import Variable
from tests.found.backing_up import back_up, restore


def save(fleet, value):
    with fleet.client() as client:
        Variable("v", client).set(value)


def read(fleet):
    return Variable("v", fleet.client()).get(timeout=10)


def test_a_state_folder_that_is_a_link(fleet):
    (disk := fleet.folder / "disk").mkdir()
    fleet.state.symlink_to(disk)
    fleet.scheduler("--recovery-wait=1")
    save(fleet, "saved")
    back_up(fleet, "backup")
    fleet.kill("scheduler")
    shutil.rmtree(disk)
    assert (fleet.folder / "backup").exists()
    restore(fleet, "backup")
    assert read(fleet) == "saved"


def test_a_second_try_after_an_interrupted_one(fleet):
    fleet.scheduler("--recovery-wait=1")
    save(fleet, "old")
    back_up(fleet, "first")
    (fleet.folder / "first").rename(fleet.folder / "backup.part")  # as if `mv` had not run
    save(fleet, "saved")
    back_up(fleet, "backup")
    restore(fleet, "backup")
    assert read(fleet) == "saved"


def test_a_state_folder_that_is_typed_with_a_slash(fleet):
    fleet.scheduler("--recovery-wait=1")
    save(fleet, "saved")
    back_up(fleet, "backup", f"{fleet.state}/")
    save(fleet, "a mistake")
    restore(fleet, "backup", f"{fleet.state}/")
    assert read(fleet) == "saved"
