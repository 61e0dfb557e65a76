"""Folders from 0.3 don't name each other, and a new etcd can't say which has the latest work."""

import asyncio
import contextlib
import shutil

from slackwater.runtime.journal import OWN_SHELF, Journal
from tests.deploy.processes import eventually
from tests.found.operating import Schedulers, joins


async def forget_rivals(folder):
    """As 0.3 leaves it."""
    with contextlib.closing(Journal(str(folder))) as journal:
        await journal.flush([(OWN_SHELF, 0, None)])


def test_the_standby_waits_for_the_last_leader(fleet):
    (schedulers := Schedulers(fleet)).start("a")
    with fleet.client() as client:
        client.publish_dataset("monday", name="prices")
        assert joins(schedulers.start("b"), client)
        fleet.stop("b")
        client.publish_dataset("tuesday", name="prices", override=True)
    fleet.stop("a")
    fleet.kill("etcd")
    shutil.rmtree(fleet.folder / "etcd")
    for name in "ab":
        asyncio.run(forget_rivals(fleet.folder / name))
    ports, schedulers = schedulers.ports, Schedulers(fleet)
    fleet.address = ",".join(f"tcp://127.0.0.1:{port}" for port in ports.values())
    schedulers.ports = ports

    def says(text):
        eventually(lambda: text in fleet.log("b") or "Scheduler at" in fleet.log("b"))
        return text in fleet.log("b")

    schedulers.start("b")
    assert says("--former-schedulers N")
    fleet.stop("b")
    schedulers.start("b", "--former-schedulers=2")
    assert says("waiting for 1 more")
    schedulers.start("a", "--former-schedulers=2")
    client = fleet.client()
    assert client.get_dataset("prices") == "tuesday"
    assert joins(fleet.processes["b"], client)
