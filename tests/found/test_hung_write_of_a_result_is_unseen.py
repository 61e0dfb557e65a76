"""A result that goes straight to a hung disk must not hold its task for ever."""

import os

from tests.deploy.processes import eventually

HUNG_DISK = """
import os, time

def pwritev(descriptor, *more, real=os.pwritev):
    while "/spill-" in os.readlink(f"/proc/self/fd/{descriptor}"):
        open(os.path.join(os.path.dirname(__file__), "hung"), "w").close()
        time.sleep(0.05)
    return real(descriptor, *more)

os.pwritev = pwritev
"""


def test_a_task_leaves_a_disk_that_hangs_as_it_writes_its_result(fleet):
    (sick := fleet.folder / "sick").mkdir()
    (sick / "sitecustomize.py").write_text(HUNG_DISK)
    healthy = dict(fleet.environment)
    fleet.environment["PYTHONPATH"] += os.pathsep + str(sick)
    client = fleet.start(1)
    large = client.submit(lambda: b"x" * (140 << 20))
    eventually((sick / "hung").exists)
    fleet.environment = healthy
    fleet.worker("w1", cap="512MiB", machine=1)
    assert client.submit(len, large).result(35) == 140 << 20
