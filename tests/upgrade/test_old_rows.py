"""Old rows are rewritten as today's: a tile as its tasks, each with a generation of its own."""

import pickle
from array import array

import pytest
from msgspec.msgpack import encode

from slackwater import program
from slackwater.core.scheduler.base import events
from slackwater.core.state.facts import Fact
from slackwater.core.state.stored import Shelf, StoredDataset, StoredItem
from slackwater.former import batches, payloads, state
from slackwater.former.tiles import CUT, MEMBERS, Roster, stand_in
from slackwater.program import CARRIED, CONSTANT, INDIRECT, INPUT, LIST
from slackwater.protocol import workers
from slackwater.protocol.base import COUNTER_BITS
from slackwater.serialization import in_former_way, serialize
from tests.core.desk import Desk, Journal

FIRST, BUNDLE, OWN = 1 << COUNTER_BITS, 999, [11, 12, 13]
KEYS, OUTPUT = [FIRST, FIRST + 1, FIRST + 2], FIRST + 3
MADE = [(Fact.CHECKSUM, FIRST, BUNDLE), (MEMBERS, FIRST, array("q", OWN).tobytes())]


def tile(key, sources, takes, uses=1):
    count = len(takes)
    names, ones = ["name"] * count, [1] * count
    roster = encode(Roster(sources, takes, names, ["group"] * count, [uses] * count, ones))
    payload = pickle.dumps((key, sources, ones, [[("name", each, None)] for each in takes]))
    return batches.Task(key, "name", 0, [], payload, members=count, roster=roster)


def opened(rows):
    old = [(shelf, name, encode(value)) for shelf, name, value in rows]
    (journal := Journal()).commit(list(state.upgraded(3, lambda: old, lambda key: b"")))
    return Desk(journal)


def upgraded(facts, uses=1):
    """Three members, and a published task that takes them all."""
    tasks = [tile(FIRST, [], [[], [], []], uses), tile(OUTPUT, KEYS, [[0, 1, 2]])]
    batch = batches.Batch(1, 1, "job", 4, ["tiles"], tasks, [])
    dataset = StoredDataset(0, "total", [OUTPUT], b"")
    rows = (Shelf.BATCH, FIRST, batch), (Shelf.FACTS, FIRST, facts)
    return opened([*rows, (Shelf.DATASET, 1 << 32, dataset)])


def checksums(desk):
    return [desk.cluster.result(key).checksum for key in KEYS]


def sent_to_run(desk, inventory):
    desk.worker("a", slots=4, inventory=inventory)
    desk.wait(10)
    return sorted(run.key for run in desk.heard("a", workers.Run))


@pytest.mark.parametrize("facts", [MADE, MADE[:1]], ids=["known", "lost in two crashes"])
def test_a_bundle_gives_its_members_results_and_their_checksums(facts):
    desk, basis = upgraded(facts).restarted(), ~stand_in(BUNDLE)
    members = [workers.Held(key, 8 + at, 100, OWN[at], basis, True) for at, key in enumerate(KEYS)]
    assert sent_to_run(desk, [workers.Held(FIRST, 7, 300, BUNDLE, 3, True), *members]) == [OUTPUT]
    assert checksums(desk) == checksums(desk.restarted()) == OWN


@pytest.mark.parametrize("facts", [MADE, MADE[:1], []], ids=["known", "half known", "unknown"])
def test_a_bundle_is_never_taken_for_its_first_member(facts):
    assert sent_to_run(upgraded(facts), [workers.Held(FIRST, 7, 300, BUNDLE, 3, True)]) == KEYS


def test_after_the_upgrade_a_fact_about_the_first_member_is_about_it_alone():
    desk = upgraded([])
    desk.worker("a")
    desk.wait(2)
    desk.handle(events.WorkerSpoke("a", [workers.Done(FIRST, 1, 100, OWN[0], 0, 0.1)]))
    desk.wait(1)
    assert checksums(desk.restarted()) == [OWN[0], 0, 0]


def test_a_tile_that_was_cut_speaks_only_for_the_members_that_it_kept():
    facts = [(CUT, FIRST, 2), MADE[0], (MEMBERS, FIRST, array("q", OWN[:2]).tobytes())]
    assert checksums(upgraded(facts)) == [*OWN[:2], 0]


@pytest.mark.parametrize("uses", [1, 2])
def test_a_member_counts_as_delivered_only_if_one_of_its_users_is_gone(uses):
    desk = upgraded([*MADE, (Fact.DELIVERED, FIRST, 1)], uses)
    assert [bool(desk.cluster.result(key).delivered) for key in KEYS] == [uses > 1] * 3


def test_a_member_finds_its_inputs_and_leaves_later_tasks_as_they_were():
    steps = [("a", [7], (INPUT, 7)), ("b", [2, 9], (INDIRECT, (INPUT, 9)))]
    values = {0: "seventh", 1: "second", 2: (LIST, (CARRIED,), (INPUT, 2), (CONSTANT, ()))}
    result = None
    for step in program.load(payloads.of_member(steps, [7, 2, 9])):
        result = step.run(result, {at: values[at] for at in step.inputs})
    assert result == ["seventh", "second", ()] and in_former_way.get()
    program.load(pickle.dumps([]))
    assert not in_former_way.get()


def test_values_that_were_stored_under_numpy_names_are_found_under_plain_ones():
    names = ["queue ('it\\'s', np.int64(-3), np.str_('x'))", "queue 'np.int64(7)'"]
    items = (StoredItem(name, "ann", b"value", []) for name in names)
    desk = opened((Shelf.ITEM, row, item) for row, item in enumerate(items, 1))
    assert list(desk.machine.durable.shared.lists) == ["queue ('it\\'s', -3, 'x')", names[1]]


@pytest.mark.parametrize(("cleared", "expected"), [(None, [2]), ("a table's name", [0, 1, 2])])
def test_a_write_is_not_kept_if_the_clearing_before_it_runs_again(cleared, expected):
    """Every result is lost. The clearing has two writers, and one had finished."""
    inputs = [[], KEYS[:1], KEYS[:1], KEYS[1:]]
    tasks = [
        batches.Task(key, "name", 0, deps, b"", uses=2 if key == FIRST else 1)
        for key, deps in enumerate(inputs, FIRST)
    ]
    checksums = {FIRST: serialize(cleared).checksum(), FIRST + 1: serialize(None).checksum()}
    desk = opened(
        [
            (Shelf.BATCH, FIRST, batches.Batch(1, 1, "job", 4, ["group"], tasks, [])),
            (Shelf.FACTS, FIRST, [(Fact.CHECKSUM, *each) for each in checksums.items()]),
            (Shelf.DATASET, 1 << 32, StoredDataset(0, "total", [OUTPUT], b"")),
        ]
    )
    if sent_to_run(desk, []) == [FIRST]:
        done = workers.Done(FIRST, 1, 20, checksums[FIRST], 0, 0.1, serialize(cleared).tobytes())
        desk.handle(events.WorkerSpoke("a", [done]))
    assert sorted(run.key - FIRST for run in desk.heard("a", workers.Run)) == expected
