"""A tile in a format 3 state folder is read as its tasks, each with a generation of its own."""

from array import array

import pytest
from msgspec.msgpack import encode

from slackwater.core.scheduler import events
from slackwater.core.scheduler.old_tiles import UNBUNDLING_SECONDS, Roster
from slackwater.core.state.facts import Fact
from slackwater.core.state.stored import Shelf, StoredDataset
from slackwater.protocol import clients, workers
from slackwater.protocol.base import COUNTER_BITS
from tests.core.desk import Desk, Journal

FIRST, BUNDLE, OWN = 1 << COUNTER_BITS, 999, [11, 12, 13]
KEYS, OUTPUT = [FIRST, FIRST + 1, FIRST + 2], FIRST + 3
MADE = [(Fact.CHECKSUM, FIRST, BUNDLE), (Fact.MEMBERS, FIRST, array("q", OWN).tobytes())]


def tile(key, sources, takes):
    count = len(takes)
    roster = Roster(sources, takes, ["name"] * count, ["group"] * count, [1] * count, [1] * count)
    return clients.TaskSpec(key, "name", 0, [], b"tile", members=count, roster=encode(roster))


def upgraded(facts):
    """Three members, and a published task that takes them all."""
    specs = [tile(FIRST, [], [[], [], []]), tile(OUTPUT, KEYS, [[0, 1, 2]])]
    submit = clients.Submit(1, 1, "job", 4, ["tiles"], specs, [])
    rows = [
        (Shelf.BATCH, FIRST, submit),
        (Shelf.FACTS, FIRST, facts),
        (Shelf.DATASET, 1 << 32, StoredDataset(0, "total", [OUTPUT], b"")),
    ]
    (journal := Journal()).commit([(shelf, name, encode(value)) for shelf, name, value in rows])
    return Desk(journal)


def checksums(desk):
    return [desk.cluster.result(key).checksum for key in KEYS]


def bring_bundle(desk):
    desk.worker("a", slots=4, inventory=[workers.Held(FIRST, 7, 300, BUNDLE, 3, True)])
    assert desk.heard("a", workers.Unbundle) == [workers.Unbundle(FIRST, 7)]


def take_apart(desk):
    members = [workers.Held(key, 8 + at, 100, OWN[at], -1, True) for at, key in enumerate(KEYS)]
    desk.handle(events.WorkerSpoke("a", [workers.Unbundled(FIRST, BUNDLE, members)]))
    desk.wait(2)


def sent_to_run(desk):
    return [run.key for run in desk.heard("a", workers.Run)]


@pytest.mark.parametrize("facts", [MADE, MADE[:1]], ids=["known", "lost in two crashes"])
def test_a_bundle_gives_its_members_results_and_their_checksums(facts):
    desk = upgraded(facts).restarted()
    bring_bundle(desk)
    desk.wait(10)
    take_apart(desk)
    assert sent_to_run(desk) == [OUTPUT]
    assert checksums(desk) == checksums(desk.restarted()) == OWN


def test_a_worker_that_is_slow_to_unbundle_holds_up_nobody_for_long():
    desk = upgraded(MADE)
    bring_bundle(desk)
    desk.wait(UNBUNDLING_SECONDS + 2)
    assert not desk.cluster.recovering
    take_apart(desk)
    assert all(desk.cluster.result(key).ready for key in KEYS)


def test_after_the_upgrade_a_fact_about_the_first_member_is_about_it_alone():
    desk = upgraded([])
    desk.worker("a")
    desk.wait(2)
    desk.handle(events.WorkerSpoke("a", [workers.Done(FIRST, 1, 100, OWN[0], 0, 0.1)]))
    desk.wait(1)
    assert checksums(desk.restarted()) == [OWN[0], 0, 0]


def test_a_tile_that_was_cut_speaks_only_for_the_members_that_it_kept():
    facts = [(Fact.CUT, FIRST, 2), MADE[0], (Fact.MEMBERS, FIRST, array("q", OWN[:2]).tobytes())]
    assert checksums(upgraded(facts)) == [*OWN[:2], 0]


def test_a_client_cannot_send_a_tile():
    ann = Desk().client(1)
    assert "is a tile" in ann.batch(tile(FIRST, [], [[], []]))
