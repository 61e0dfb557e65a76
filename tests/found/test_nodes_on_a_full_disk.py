"""`nodes --spill-dir D` finds all of its results, though D has no room for anything more."""

import pytest

from tests.found.operating import make_counted, runs

FULL_DISK = """
import errno, os

def refuse(*_):
    raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))

def mkdir(path, *more, real=os.mkdir, **options):
    if "/full/" in os.path.abspath(path) and not os.path.exists(path):
        refuse()
    return real(path, *more, **options)

os.copy_file_range, os.mkdir = refuse, mkdir
"""


@pytest.mark.parametrize("count", [1, 3])
def test_results_are_found_with_fewer_or_more_workers(fleet, count):
    fleet.scheduler()
    words = "nodes", fleet.address, "--name=n", "--spill-dir=full", "--memory-limit=256MiB"
    fleet.spawn("nodes", *words, "--nodes=2", "--drain-timeout=0")
    (client := fleet.client()).wait_for_workers(2, timeout=60)
    make = make_counted(fleet.folder)
    parts = [client.submit(make, n, workers=[f"n-{n}"], allow_other_workers=True) for n in (0, 1)]
    values = client.gather(parts)
    assert fleet.stop("nodes") == 0
    (fault := fleet.folder / "fault").mkdir()
    (fault / "sitecustomize.py").write_text(FULL_DISK)
    fleet.environment["PYTHONPATH"] += f":{fault}"
    fleet.spawn("nodes", *words, f"--nodes={count}")
    assert client.submit(b"".join, parts).result(60) == b"".join(values)
    assert runs(fleet.folder) == 2
