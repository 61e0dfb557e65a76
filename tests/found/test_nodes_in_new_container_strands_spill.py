"""A new container has a new host name, but the same `--name` and `--spill-dir`."""

from slackwater import wait
from tests.found.operating import SLACKWATER, make_counted, run, runs

RENAMED = """
import os
real = os.uname()
os.uname = lambda: os.uname_result((real[0], os.environ["CONTAINER"], *real[2:]))
"""


def test_nodes_finds_its_results_by_its_name(fleet):
    (site := fleet.folder / "site").mkdir()
    (site / "sitecustomize.py").write_text(RENAMED)
    flags = "--nodes=1", "--name=rack", "--memory-limit=256MiB", "--spill-dir=spill"
    command = *SLACKWATER, "nodes", fleet.address, *flags
    client = fleet.start(workers=0)
    run(fleet, "nodes", *command, PYTHONPATH=str(site), CONTAINER="first")
    parts = client.map(make_counted(fleet.folder), range(4))
    wait(parts, timeout=60)
    assert fleet.stop("nodes") == 0
    run(fleet, "nodes", *command, PYTHONPATH=str(site), CONTAINER="second")
    assert client.submit(len, parts).result(60) == 4
    assert runs(fleet.folder) == 4
