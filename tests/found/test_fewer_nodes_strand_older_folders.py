"""Version 0.3 left no note of a spill file's owner, and `nodes` is started with fewer workers."""

import pytest

from tests.found.operating import make_counted, runs


@pytest.mark.parametrize("has_notes", [True, False])
def test_the_surplus_folder_is_taken_over(fleet, has_notes):
    fleet.scheduler()
    words = "nodes", fleet.address, "--name=n", "--spill-dir=spill", "--memory-limit=256MiB"
    fleet.spawn("nodes", *words, "--nodes=2", "--drain-timeout=0")
    (client := fleet.client()).wait_for_workers(2, timeout=60)
    make = make_counted(fleet.folder)
    parts = [client.submit(make, n, workers=[f"n-{n}"], allow_other_workers=True) for n in (0, 1)]
    values = client.gather(parts)
    assert fleet.stop("nodes") == 0
    for note in [] if has_notes else list(fleet.folder.glob("spill/*/*-of-*")):
        if not note.name.startswith("catalogue-"):
            note.unlink()
    fleet.spawn("nodes", *words, "--nodes=1")
    client.wait_for_workers(1, timeout=60)
    assert client.submit(abs, -1).result(60) == 1
    assert not list(fleet.folder.glob("spill/*-1/spill-0"))
    assert client.submit(b"".join, parts).result(60) == b"".join(values)
    assert runs(fleet.folder) == 2
