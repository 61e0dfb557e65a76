"""A task that ended under 0.5 may have appended, though it left no stamp."""

import tarfile
from pathlib import Path

import pytest

from tests.upgrade.old_unseen import APPENDERS, LARGE


@pytest.mark.filterwarnings("ignore:.*may repeat what it did through a program")
def test_its_second_run_appends_nothing(fleet, monkeypatch):
    with tarfile.open(Path(__file__).with_name("unseen-6.tar.xz")) as archive:
        archive.extractall(fleet.folder, filter="data")
    monkeypatch.chdir(fleet.folder)
    names = [each.__name__ for each in APPENDERS]
    fleet.scheduler("--recovery-wait=0")
    assert fleet.command("retire", "--gone", "0").returncode == 0  # its machine is not this one
    fleet.worker("0")
    client = fleet.client()
    for name in (*names, "stays"):
        assert client.get_dataset(name).result(60) == bytes(LARGE)
    assert sorted(Path("rows").read_text().split()) == sorted(names)
