"""A restart of etcd that the schedulers have worked through is no restore."""

import asyncio
import contextlib
from types import SimpleNamespace

from slackwater.runtime.scheduler.failover import tethers
from slackwater.runtime.scheduler.failover.etcd import Etcd
from slackwater.runtime.scheduler.failover.standing import standing_of
from slackwater.runtime.scheduler.state.journal import Journal
from tests.deploy.operating import Schedulers, joins, run
from tests.deploy.processes import eventually


def test_the_leader_and_its_standby_note_a_restart(fleet):
    (schedulers := Schedulers(fleet)).start("a")
    with fleet.client() as client:
        assert joins(schedulers.start("b"), client)
    fleet.kill("etcd")
    run(fleet, "etcd", *fleet.processes["etcd"].args)
    with contextlib.closing(Etcd(schedulers.etcd, "default")) as etcd:
        (start,) = (starts := eventually(etcd.starts)).values()
    for name in "ab":
        eventually(lambda name=name: has_written(fleet.folder / name, start))
    fleet.client().publish_dataset(1, name="later")  # so that note is committed too
    fleet.kill("a"), fleet.kill("b")
    for name in "ab":
        with contextlib.closing(Journal(fleet.folder / name)) as journal:
            assert standing_of(journal).etcd_starts == starts


def has_written(folder, text):
    """A journal that is in use can't be opened."""
    with contextlib.suppress(FileNotFoundError):
        return any(text.encode() in each.read_bytes() for each in folder.glob("journal.sqlite*"))


def test_a_restart_is_noted_only_by_one_that_has_been_current_since(monkeypatch):
    monkeypatch.setattr(tethers, "STARTS_SECONDS", 0)
    monkeypatch.setattr(tethers, "BEAT_SECONDS", 0)
    readings, verdicts = [{"x": "1"}, {}, {"x": "2"}], [False, False, True]
    etcd, noted = SimpleNamespace(starts=lambda: readings.pop(0)), {"x": "1", "silent": "1"}

    async def first():
        return await anext(tethers.restarts(etcd, noted.copy, lambda _: verdicts.pop(0)))

    assert asyncio.run(first()) == {"x": "2", "silent": "1"}
    assert not readings and not verdicts
