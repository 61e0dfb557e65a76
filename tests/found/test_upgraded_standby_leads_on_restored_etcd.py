"""Folders from 0.3 don't name each other, and a restored etcd vouches for one that is behind."""

import asyncio
import shutil

from tests.deploy.processes import eventually
from tests.found.operating import Schedulers, joins, run
from tests.found.test_upgraded_standby_leads_on_new_etcd import forget_rivals


def test_the_standby_waits_for_the_last_leader(fleet):
    (schedulers := Schedulers(fleet)).start("a")
    etcd, backup = fleet.folder / "etcd", fleet.folder / "etcd-backup"
    with fleet.client() as client:
        client.publish_dataset("monday", name="prices")
        assert joins(schedulers.start("b"), client)
        fleet.freeze("etcd")
        shutil.copytree(etcd, backup)
        fleet.thaw("etcd")
        fleet.stop("b")
        client.publish_dataset("tuesday", name="prices", override=True)
    fleet.stop("a")
    fleet.kill("etcd")
    shutil.rmtree(etcd)
    backup.rename(etcd)
    run(fleet, "etcd", *fleet.processes["etcd"].args)
    for name in "ab":
        asyncio.run(forget_rivals(fleet.folder / name))
    (fleet.folder / "b.log").unlink()
    schedulers.start("b", "--former-schedulers=2")
    eventually(lambda: "no scheduler leads" in fleet.log("b") or "Scheduler at" in fleet.log("b"))
    schedulers.start("a", "--former-schedulers=2")
    assert fleet.client().get_dataset("prices") == "tuesday"
