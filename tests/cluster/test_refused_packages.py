"""What becomes of a task whose only worker has no room for its package's links."""

import dask

from slackwater import ClusterFull
from tests.cluster.test_kits import package, reader
from tests.cluster.test_kits_on_full_disks import NO_ROOM


def refused(fleet, tmp_path, once, others=0):
    client = fleet.start(others)
    (site := tmp_path / "site").mkdir()
    note = f"with open({str(tmp_path / 'tries')!r}, 'a') as file: file.write('x')\n        raise"
    (site / "sitecustomize.py").write_text(NO_ROOM.replace("raise", note))
    fleet.environment["PYTHONPATH"] += f":{site}"
    fleet.worker("full", machine=1)
    client.wait_for_workers(1 + others, timeout=120)
    packages = [package(tmp_path / "source", 7)]
    with client.job_environment(packages=packages), dask.annotate(once=once):
        where = {"workers": "full", "allow_other_workers": True} if others else {}
        return client.submit(reader("VERSION"), **where)


def test_a_refused_task_is_not_sent_again_without_a_pause(fleet, tmp_path):
    future, tries = refused(fleet, tmp_path, once=False), tmp_path / "tries"
    tries.touch()
    assert isinstance(future.exception(120), ClusterFull)
    assert tries.stat().st_size < 200


def test_a_refused_once_task_is_not_said_to_have_begun(fleet, tmp_path):
    error = refused(fleet, tmp_path, once=True).exception(120)
    assert isinstance(error, ClusterFull) and "had begun" not in str(error)


def test_a_refused_once_task_goes_to_a_worker_with_room(fleet, tmp_path):
    assert refused(fleet, tmp_path, once=True, others=1).result(120) == 7
