"""Moving one spill file's results into another."""

import fcntl
import os
import random

import pytest

from slackwater.config.limits import PAGE
from slackwater.core.worker.effects import Copy
from slackwater.core.worker.extents import Extents
from slackwater.core.worker.reports import Unrecorded
from slackwater.protocol.base import Cause, Failure
from slackwater.protocol.tasks import Erred
from slackwater.runtime.worker import last_reports
from slackwater.runtime.worker.spill.catalogue import Catalogue
from slackwater.runtime.worker.spill.merging import merge
from slackwater.runtime.worker.spill.spill_claims import catalogue_of


def value(key):
    return random.Random(key).randbytes([200, 3000, 50_000][key % 3])


def spill(folder, keys):
    folder.mkdir()
    catalogue, disk = Catalogue(catalogue_of(path := folder / "spill-0")), Extents(1 << 30)
    catalogue.load()
    with path.open("wb") as file:
        for key in keys:
            disk.allocate(PAGE * (key % 2) + 1)  # a gap
            os.pwrite(file.fileno(), value(key), at := disk.pack(len(value(key))))
            catalogue.add(Copy(key, len(value(key)), 7), at, scheduler=9)
    catalogue.close(keep=True)
    return path


def held(path):
    data, copies = path.read_bytes(), Catalogue(catalogue_of(path)).load()
    assert all(data[c.disk : c.disk + c.size] == value(c.key) for c in copies)
    assert all(copy.recorded_by == 9 for copy in copies)
    return {copy.key for copy in copies}


@pytest.fixture
def files(tmp_path):
    return spill(tmp_path / "a", range(1, 30)), spill(tmp_path / "b", range(30, 60))


def test_the_heir_has_both_files_results(files):
    merge(files[1], files[0].parent, "heir")
    assert held(files[0]) == set(range(1, 60)) and not list(files[1].parent.iterdir())


def test_a_file_that_a_worker_has_open_is_left(files):
    with files[1].open() as file:
        fcntl.flock(file, fcntl.LOCK_EX)
        merge(files[1], files[0].parent, "heir")
    assert [held(each) for each in files] == [set(range(1, 30)), set(range(30, 60))]


@pytest.mark.parametrize("call", ["copy_file_range", "fsync", "pwrite"])
def test_a_failure_loses_nothing(files, monkeypatch, call):
    def refuse(*_):
        raise OSError("full")

    with monkeypatch.context() as patch, pytest.raises(OSError, match="full"):
        patch.setattr(os, call, refuse)
        merge(files[1], files[0].parent, "heir")
    assert held(files[0]) == set(range(1, 30)) and held(files[1]) == set(range(30, 60))


def raised(*keys):
    return Unrecorded(erred=tuple(Erred(key, Failure(Cause.RAISED, "OSError")) for key in keys))


def test_the_heir_has_both_workers_last_reports(files):
    last_reports.save(files[0], raised(100))
    last_reports.save(files[1], raised(200))
    merge(files[1], files[0].parent, "heir")
    assert last_reports.load(files[0]) == raised(100, 200)
    assert not list(files[1].parent.iterdir())
