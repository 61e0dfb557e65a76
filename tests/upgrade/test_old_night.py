"""Commit 5f49bce7 wrote format 7, and its jobs go on after an upgrade."""

import tarfile
from pathlib import Path

import pytest


@pytest.fixture
def client(fleet):
    with tarfile.open(Path(__file__).with_name("night-7.tar.xz")) as archive:
        archive.extractall(fleet.folder, filter="data")
    fleet.scheduler("--recovery-wait=0")
    fleet.command("retire", "--gone", "w0")  # its machine is not this one
    fleet.worker("w0", cap="1GiB")
    return fleet.client()


def test_its_dataframe_job_ends(client):
    assert client.get_dataset("sums").result(120).tolist() == [2450, 2500]


def test_its_script_goes_on_or_is_refused_and_repeats_nothing(client, fleet):
    ended = fleet.command("wait", "night")
    output = fleet.command("logs", "night").stdout
    assert "run 2 begins" in output
    assert ended.returncode == 0 or "can't resume" in ended.stderr, output + ended.stderr
    assert (fleet.folder / "ledger").read_text() == "head row "
