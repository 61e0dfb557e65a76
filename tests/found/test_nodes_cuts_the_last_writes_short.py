"""After SIGTERM a worker writes its results for as long as its disk makes progress."""

from pathlib import Path

from slackwater import wait
from tests.found.operating import SLACKWATER, make_counted, run, runs


def test_nodes_waits_for_a_worker_that_is_still_writing(fleet):
    fleet.scheduler()
    words = *SLACKWATER, "nodes", fleet.address, "--nodes=1", "--name=n", "--spill-dir=spill"
    words += "--memory-limit=512MiB", "--drain-timeout=0"
    run(fleet, "nodes", *words, PYTHONPATH=str(Path(__file__).with_name("slow_disk")))
    client = fleet.client()
    parts = client.map(make_counted(fleet.folder), range(80))  # 20 s of writing
    wait(parts, timeout=60)
    fleet.stop("nodes")
    run(fleet, "nodes", *words)
    assert client.submit(len, parts).result(60) == 80
    assert runs(fleet.folder) == 80
