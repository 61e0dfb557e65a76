"""`nodes --spill-dir D` keeps its workers' results for its next start."""

import pytest

from tests.found.operating import make_counted, runs


@pytest.mark.parametrize("count", [2, 1])
def test_results_are_found_by_a_start_with_fewer_workers(fleet, count):
    fleet.scheduler()
    words = "nodes", fleet.address, "--name=n", "--spill-dir=spill", "--memory-limit=256MiB"
    fleet.spawn("nodes", *words, "--nodes=2", "--drain-timeout=0")
    (client := fleet.client()).wait_for_workers(2, timeout=60)
    make = make_counted(fleet.folder)
    parts = [client.submit(make, n, workers=[f"n-{n}"], allow_other_workers=True) for n in (0, 1)]
    values = client.gather(parts)
    assert fleet.stop("nodes") == 0
    fleet.spawn("nodes", *words, f"--nodes={count}")
    assert client.submit(b"".join, parts).result(60) == b"".join(values)
    assert runs(fleet.folder) == 2
