"""A job's packages, on a worker whose spill disk has no room for another folder."""

import os

import pytest

from tests.cluster.test_kits import package, reader

NO_ROOM = """
import errno, os, re

def mkdir(path, *more, real=os.mkdir, **options):
    if re.search("-files/[0-9]+$", str(path)):
        raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))
    real(path, *more, **options)

os.mkdir = mkdir
"""


def beside_a_full_worker(fleet, tmp_path, no_room):
    client = fleet.start(1)
    (site := tmp_path / "site").mkdir()
    (site / "sitecustomize.py").write_text(no_room)
    fleet.environment["PYTHONPATH"] += os.pathsep + str(site)
    fleet.worker("full", machine=1)
    client.wait_for_workers(2, timeout=120)
    return client


@pytest.mark.parametrize("folder", ["[0-9]+", "[0-9a-f]{32}.*"], ids=["linked", "stored"])
def test_a_task_whose_package_has_no_room_goes_to_another_worker(fleet, tmp_path, folder):
    client = beside_a_full_worker(fleet, tmp_path, NO_ROOM.replace("[0-9]+", folder))
    with client.job_environment(packages=[package(tmp_path / "source", 7)]):
        version = client.submit(reader("VERSION"), workers=["full"], allow_other_workers=True)
    assert version.result(60) == 7


def test_a_task_whose_upload_has_no_room_goes_to_another_worker(fleet, tmp_path):
    client = beside_a_full_worker(fleet, tmp_path, NO_ROOM.replace("[0-9]+", "[0-9a-f]{32}"))
    (module := tmp_path / "full_rates.py").write_text("RATE = 3")
    client.upload_file(module)
    where = {"workers": ["full"], "allow_other_workers": True}
    assert client.submit(lambda: __import__("full_rates").RATE, **where).result(60) == 3
