"""A job's packages, on a worker whose spill disk has no room for another folder."""

import os

from tests.cluster.test_kits import package, reader

NO_ROOM = """
import errno, os, re

def mkdir(path, *more, real=os.mkdir, **options):
    if re.search("-files/[0-9]+$", str(path)):
        raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))
    real(path, *more, **options)

os.mkdir = mkdir
"""


def test_a_task_whose_package_cannot_be_linked_goes_to_another_worker(fleet, tmp_path):
    client = fleet.start(1)
    (site := tmp_path / "site").mkdir()
    (site / "sitecustomize.py").write_text(NO_ROOM)
    fleet.environment["PYTHONPATH"] += os.pathsep + str(site)
    fleet.worker("full", machine=1)
    client.wait_for_workers(2, timeout=120)
    with client.job_environment(packages=[package(tmp_path / "source", 7)]):
        version = client.submit(reader("VERSION"), workers=["full"], allow_other_workers=True)
    assert version.result(60) == 7
