"""What becomes of a task whose only worker has no room for its package's links."""

import contextlib

import dask
import pytest

from tests.cluster.test_kits import package, reader
from tests.cluster.test_kits_on_full_disks import NO_ROOM

pytestmark = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/refused-package-task-spins.md"
)


def refused(fleet, tmp_path, once):
    client = fleet.start(0)
    (site := tmp_path / "site").mkdir()
    note = f"with open({str(tmp_path / 'tries')!r}, 'a') as file: file.write('x')\n        raise"
    (site / "sitecustomize.py").write_text(NO_ROOM.replace("raise", note))
    fleet.environment["PYTHONPATH"] += f":{site}"
    fleet.worker("full", machine=1)
    client.wait_for_workers(1, timeout=120)
    packages = [package(tmp_path / "source", 7)]
    with client.job_environment(packages=packages), dask.annotate(once=once):
        return client.submit(reader("VERSION"))


@pytest.mark.filterwarnings("ignore:a task was stopped")
def test_a_refused_task_is_not_sent_again_without_a_pause(fleet, tmp_path):
    future, tries = refused(fleet, tmp_path, once=False), tmp_path / "tries"
    tries.touch()
    for _ in range(600):
        with contextlib.suppress(TimeoutError):
            future.exception(0.2)
        assert tries.stat().st_size < 200


def test_a_refused_once_task_is_not_said_to_have_begun(fleet, tmp_path):
    assert "had begun" not in str(refused(fleet, tmp_path, once=True).exception(120))
