"""Leases through a scheduler's absence: its machine, and workers that have nothing but a lease."""

from random import Random
from types import SimpleNamespace

import pytest

from slackwater.core.scheduler.base.events import (
    Closed,
    Dismissed,
    ProcessEnded,
    Stopping,
    Tick,
    WorkerSpoke,
)
from slackwater.core.state.stored import Shelf
from slackwater.core.worker.effects import Call
from slackwater.core.worker.lease import WARY_SECONDS, Leasing
from slackwater.protocol.coordination import Process
from slackwater.protocol.tasks import Lease, Returned, Run
from slackwater.protocol.truces import Fence, Jury
from slackwater.protocol.workers import Health, Held, Recall, Stop
from tests.core.desk import Desk

STEP = 0.1  # a worker's tick
SCHEDULER = "scheduler"


class Node:
    def __init__(self, name, process):
        self.name, self.process, self.keys = name, process, []
        self.store = SimpleNamespace(now=0.0, connected=False, outbox=[], effects=[])
        self.took = 0.0  # as in each Run
        self.leasing = Leasing(self.store, self.tasks)
        self.has_begun = self.was_killed = self.is_dead = False

    @property
    def is_running(self):
        return self.has_begun and not self.was_killed

    def tasks(self):
        runs = (SimpleNamespace(number=key, took=self.took, once=False) for key in self.keys)
        return [SimpleNamespace(run=run, has_seceded=False, had_effect=False) for run in runs]

    def hear(self, message):
        match message:
            case Run():
                self.keys.append(message.key)
            case Lease():
                self.leasing.granted(message)
                self.has_begun = True
            case Recall(at_once=True):
                self.keys = [key for key in self.keys if key not in message.keys]
                self.store.outbox.append(Returned(message.keys))
                self.has_begun &= bool(self.keys)
            case Stop():
                self.is_dead = True
            case Jury():
                self.leasing.appointed(message)
            case Fence():
                self.store.outbox.append(self.leasing.fence(message))


class Court:
    """Workers with endless tasks. No task may ever be running on two of them.

    Only those on one side reach each other. `unlinked` ones reach all but the scheduler.
    """

    def __init__(self, workers, busy=None, seed=0, **settings):
        self.settings, self.random = settings, Random(seed)
        self.desk = Desk(**settings)
        self.nodes, self.sides, self.unlinked, self.pleas = {}, {}, set(), 0
        for _ in range(workers):
            self.add()
        self.wait(1.5)
        self.client = self.desk.client(1)
        self.client.batch(*[self.client.spec() for _ in range(busy or workers)])
        self.wait(1)
        self.busy = [each for each in self.nodes.values() if each.is_running]
        assert self.busy

    def add(self):
        node = Node(f"w{len(self.nodes)}", self.random.getrandbits(56))
        self.nodes[node.name] = node
        self.join(node)
        return node

    def join(self, node, **fields):
        jury = node.leasing.jury.number if node.leasing.jury else 0
        node.store.connected, node.store.outbox = True, []
        node.leasing.connected(bool(node.keys))
        self.desk.worker(node.name, process=node.process, running=node.keys[:], jury=jury, **fields)

    @property
    def jurors(self):
        return [each for each in self.nodes.values() if each.leasing.jury.seat >= 0]

    def part(self, *nodes):
        self.sides |= {getattr(each, "name", each): nodes for each in nodes}

    def destroy(self, *nodes):
        for node in nodes:
            self.part(node)
            node.is_dead = node.was_killed = True

    def restart(self, **settings):
        self.sides.pop(SCHEDULER, None)
        self.desk = Desk(self.desk.journal, self.desk.now, **self.settings | settings)
        for node in self.nodes.values():
            node.store.connected = False
            if self.reach(node.name, SCHEDULER):
                self.join(node)

    def reach(self, one, other):
        is_unlinked = other == SCHEDULER and one in self.unlinked
        return self.sides.get(one) is self.sides.get(other) and not is_unlinked

    def has_moved(self, node):
        others = (each for each in self.nodes.values() if each is not node)
        return bool(set(node.keys) & {key for each in others for key in each.keys})

    def wait(self, seconds):
        for _ in range(round(seconds / STEP)):
            self.desk.now += STEP
            nodes = [each for each in self.nodes.values() if not each.is_dead]
            linked = [each for each in nodes if self.reach(each.name, SCHEDULER)]
            self.desk.handle(Tick([each.name for each in linked]))
            for node in nodes:
                node.store.now = self.desk.now
                node.was_killed |= node.has_begun and not node.leasing.left
                node.leasing.advance() if node.keys else node.leasing.rest()
            for node in linked:
                self.talk(node)
            self.carry_pleas(nodes)
            running = [key for each in nodes if each.is_running for key in each.keys]
            assert len(running) == len(set(running))

    def talk(self, node):
        if node.store.connected and node.store.outbox:
            messages, node.store.outbox = node.store.outbox, []
            self.desk.handle(WorkerSpoke(node.name, messages))
        for message in self.desk.mail.pop(node.name, ()):
            node.hear(message)

    def carry_pleas(self, nodes):
        """Each hop takes a whole step."""
        calls = [(n, each) for n in nodes for each in n.store.effects if isinstance(each, Call)]
        for node in nodes:
            node.store.effects = []
        self.pleas += len(calls)
        answers = [
            (node, self.nodes[name].leasing.truces.asked(call.plea))
            for node, call in calls
            if self.reach(node.name, name := call.address.removesuffix(":1"))
            and not self.nodes[name].is_dead
        ]
        for node, truce in answers:
            node.leasing.truces.heard(truce)


def test_no_worker_calls_another_while_the_scheduler_answers():
    court = Court(12, busy=1)
    for gap in range(1, 40, 3):  # so tasks find leases of every age
        court.wait(gap * STEP)
        court.busy[0].keys, keys = [], court.busy[0].keys
        court.wait(gap * STEP)
        court.busy[0].keys = keys
    assert not court.pleas


@pytest.mark.parametrize("workers, busy", [(1, 1), (2, 2), (3, 1), (200, 200), (200, 3)])
def test_tasks_outlast_a_scheduler_that_is_cut_off_and_then_replaced(workers, busy):
    court = Court(workers, busy)
    court.part(SCHEDULER)
    court.wait(20)
    court.restart()
    court.wait(10)
    assert all(each.is_running for each in court.busy)


@pytest.mark.parametrize("workers", [2, 3, 40])
@pytest.mark.parametrize("reaches_peers", [False, True])
def test_a_cut_off_workers_task_moves_once_its_run_has_ended(workers, reaches_peers):
    court = Court(workers, busy=1)
    (node,) = court.busy
    court.unlinked.add(node.name) if reaches_peers else court.part(node)
    court.wait(9 if reaches_peers else 5.5)
    assert court.has_moved(node) and node.was_killed


def test_a_worker_that_was_given_up_has_no_part_in_a_later_truce():
    court = Court(5, busy=4)
    lost, *rest = court.busy
    court.unlinked.add(lost.name)
    court.wait(5.5)  # the jury has been fenced, and the lost worker's truce is not over yet
    assert lost.is_running
    court.part(SCHEDULER)
    court.wait(10)
    assert lost.was_killed and all(each.is_running for each in rest)


def test_half_of_a_jury_makes_no_truce():
    court = Court(4, busy=2)
    court.part(*court.busy[:2])
    court.wait(6)
    assert all(each.was_killed and court.has_moved(each) for each in court.busy[:2])


def test_tasks_outlast_the_loss_of_the_leader_and_a_fifth_of_the_workers():
    court = Court(200, busy=150)
    lost, rest = court.busy[:40], court.busy[40:]
    court.part(SCHEDULER), court.destroy(*lost)
    court.wait(7)
    court.restart(recovery_wait=10)
    court.wait(8)
    assert all(each.is_running for each in rest) and all(map(court.has_moved, lost))


def with_short_runs(workers, **settings):
    """Those like them took half a second, though these never end."""
    court = Court(workers, **settings)
    for node in court.nodes.values():
        node.took = 0.5
    court.wait(1)
    return court


@pytest.mark.parametrize("workers", [3, 200])
def test_runs_that_should_have_been_short_outlast_an_outage_while_every_juror_is_there(workers):
    court = with_short_runs(workers)
    court.part(SCHEDULER)
    court.wait(25)
    assert all(each.is_running for each in court.busy)


@pytest.mark.parametrize(("age", "waits"), [(0, False), (10, True)])
def test_short_runs_soon_move_from_workers_that_are_cut_off_with_most_of_their_jury(age, waits):
    court = with_short_runs(12)
    court.wait(age)
    court.part(*(lost := court.jurors[:8]))
    for _ in lost:
        court.add()
    court.wait(9)
    assert all(each.is_running for each in lost)
    court.wait(8)
    assert all(each.is_running == waits != court.has_moved(each) for each in lost)


@pytest.mark.parametrize("seed", range(12))
def test_no_run_overlaps_another_as_patience_comes_and_goes(seed):
    court = with_short_runs(3 + seed % 5, seed=seed, longest_outage=40)
    random = court.random
    for _ in range(5):
        nodes = list(court.nodes.values())
        for node in nodes:
            node.took = random.choice([0.0, 0.5, 0.5, 4.0])
        court.wait(random.uniform(0, 0.6))
        court.part(*random.sample(nodes, random.randint(1, len(nodes) - 1)))
        court.wait(random.uniform(0, 20))
        court.add()


@pytest.mark.parametrize("restarts", [0, 1, 2])
def test_tasks_wait_for_workers_that_are_cut_off_with_most_of_their_jury(restarts):
    court = Court(3, busy=2, longest_outage=30)
    court.part(*(lost := court.busy[:2]))
    court.add()
    for _ in range(restarts):
        court.restart()
        court.wait(2)
    court.wait(20)
    assert all(each.is_running and not court.has_moved(each) for each in lost)
    court.wait(20)
    assert all(each.was_killed and court.has_moved(each) for each in lost)


@pytest.mark.parametrize("restarts", [False, True])
def test_an_operator_ends_the_wait_for_the_only_worker(restarts):
    court = Court(1)
    court.destroy(lost := court.busy[0])
    if restarts:
        court.restart()
    court.add()
    court.wait(20)
    assert not court.has_moved(lost)
    assert court.desk.client(2).ask("give_up", workers=[lost.name]).value == [lost.name]
    court.wait(1)
    assert court.has_moved(lost)


class NamedCourt(Court):
    def join(self, node):
        super().join(node, identity=Process("place boot space", node.process, 0, node.name, ""))


@pytest.mark.parametrize("proof", ["seen to have ended", "address taken", "only frozen"])
def test_after_a_power_cut_the_end_of_most_jurors_frees_every_workers_tasks(proof):
    court = NamedCourt(40)
    jurors = court.jurors[:5]
    court.destroy(*(lost := list(court.nodes.values())))
    court.restart()
    fresh = [court.add() for _ in lost]
    if proof == "address taken":
        for number, juror in enumerate(jurors):
            court.nodes[juror.name] = Node(juror.name, number)
            court.sides.pop(juror.name)
            court.join(court.nodes[juror.name])
    court.wait(15)
    assert any(each.keys for each in fresh) == (proof == "address taken")
    for process in court.desk.machine.suspects() if proof == "seen to have ended" else ():
        court.desk.handle(ProcessEnded(process))
    for missing in court.desk.machine.engine.leases.missing() if proof == "only frozen" else ():
        if missing.name in {each.name for each in jurors}:
            court.desk.handle(Dismissed(missing, may_wake=True))
    court.wait(5)
    assert any(each.keys for each in fresh) == (proof != "only frozen")


def test_workers_that_come_back_one_by_one_keep_their_runs():
    court = Court(3)
    court.part(SCHEDULER)
    for node in court.busy:
        node.store.connected = False
        court.desk.handle(Closed(node.name))
    court.wait(20)
    court.sides.clear()
    for node in court.busy:
        court.join(node)
        court.wait(1.5)
    court.wait(10)
    assert all(each.is_running and not court.has_moved(each) for each in court.busy)


@pytest.mark.parametrize("outage", [32, 50])  # the truces run out as workers return, or earlier
def test_workers_that_come_back_one_by_one_after_the_longest_outage_keep_their_results(outage):
    court = Court(4, longest_outage=30)
    (dead, *rest), cluster = court.busy, court.desk.cluster
    court.part(SCHEDULER), court.destroy(dead)
    for node in court.busy:
        node.store.connected = False
        court.desk.handle(Closed(node.name))
    finished = {node: node.keys.pop() for node in rest}
    court.wait(outage)
    del court.sides[SCHEDULER]
    for node, key in finished.items():
        court.join(node, inventory=[Held(key, 1, 10, 7, 0, False)])
        assert cluster.tasks[key].result.ready
        court.wait(1.5)
    court.wait(1)
    assert [key for node in rest for key in node.keys] == dead.keys


def test_a_quick_restart_honours_the_last_schedulers_own_leases():
    court = Court(5, busy=1)
    court.part(node := court.busy[0])
    court.restart()
    court.wait(5)
    assert node.was_killed and court.has_moved(node)


def test_a_task_that_its_client_sends_again_waits_for_the_worker_that_had_it():
    court = Court(3, busy=1)
    court.part(node := court.busy[0])
    court.desk.journal.commit(
        [(Shelf.BATCH, node.keys[0], None), (Shelf.FACTS, node.keys[0], None)]
    )
    court.restart(recovery_wait=10)
    client = court.desk.client(1)
    client.batch(client.spec())
    court.wait(6)
    assert node.was_killed and court.has_moved(node)


def test_so_does_one_that_is_sent_again_only_after_the_recovery():
    court = Court(3, busy=1)
    court.unlinked.add((node := court.busy[0]).name)
    court.desk.journal.commit(
        [(Shelf.BATCH, node.keys[0], None), (Shelf.FACTS, node.keys[0], None)]
    )
    court.restart()
    while court.desk.cluster.recovering:
        court.wait(STEP)
    client = court.desk.client(1, sent=court.client.seq + 1)
    client.batch(client.spec())
    court.wait(10)
    assert node.was_killed and court.has_moved(node)


def test_a_worker_that_is_away_is_remembered_through_a_second_restart():
    court = Court(12)
    node = next(each for each in court.busy if each not in court.jurors)
    court.unlinked.add(node.name)
    court.restart()
    while court.desk.cluster.recovering:
        court.wait(STEP)
    court.wait(0.5)
    assert node.is_running and node.name in court.desk.restarted().machine.durable.roster


def test_a_link_whose_delay_has_lapsed_a_lease_gets_longer_ones_for_a_while():
    store = SimpleNamespace(now=0.0, connected=True, outbox=[], effects=[])
    leasing = Leasing(store)

    def renew(after, delay):
        store.now += after
        leasing.advance()
        renewal = store.outbox.pop()
        store.now += delay
        leasing.granted(Lease(renewal.asked, max(3.5, renewal.seconds)))
        return renewal.seconds

    renew(0, delay=0), renew(1, delay=5), renew(1, delay=0)
    assert renew(3, delay=0) == 15
    assert renew(WARY_SECONDS, delay=0) == 0


@pytest.mark.parametrize("phase", range(3))
@pytest.mark.parametrize("steps", [0, 1, 2, 7])
def test_a_task_finishes_whenever_the_scheduler_is_stopped_after_the_workers(steps, phase):
    court = Court(2, busy=1)
    court.wait(phase * STEP)  # of the scheduler's cycle
    for node in court.nodes.values():
        court.desk.handle(WorkerSpoke(node.name, [Health(draining=True)]))
    court.wait(steps * STEP)
    court.part(SCHEDULER)
    court.wait(6)
    assert court.busy[0].is_running
    assert steps < 7 or sum(each.is_dead for each in court.nodes.values()) == 1


def test_a_jury_is_replaced_as_its_workers_are():
    court = Court(3, busy=1)
    (node,) = court.busy
    for _ in range(6):
        court.destroy(next(e for e in court.jurors if e is not node and not e.was_killed))
        court.add()
        court.wait(5)
    assert len(court.desk.machine.engine.leases.juries.stored) == 1
    court.part(SCHEDULER)
    court.wait(10)
    assert node.is_running


def test_a_scheduler_that_stops_with_no_task_out_leaves_no_one_to_wait_for():
    court = Court(1)
    (node,), (key,) = court.busy, court.busy[0].keys
    court.desk.handle(WorkerSpoke(node.name, [Health(paused="full"), Returned([key])]))
    court.desk.journal.commit(court.desk.machine.handle(Stopping(), court.desk.now).write.rows)
    court.destroy(node)
    court.restart()
    court.add()
    court.wait(3)
    assert court.has_moved(node)


@pytest.mark.parametrize("seed", range(20))
def test_no_task_runs_twice_at_once_under_any_partitions_and_restarts(seed):
    court = Court(2 + seed % 11, busy=1 + seed % 4, seed=seed, longest_outage=25)
    random = court.random
    for _ in range(8):
        nodes = list(court.nodes.values())
        some = random.sample(nodes, random.randint(1, len(nodes)))
        match random.randrange(5):
            case 0:
                court.part(*some)
            case 1:
                court.part(SCHEDULER, *some)
            case 2:
                court.unlinked.add(some[0].name)
            case 3 if SCHEDULER not in court.sides:
                court.restart()
            case 4:
                court.add()
        court.wait(random.uniform(0, 8))


@pytest.mark.parametrize("is_recent", [True, False])
def test_a_restart_honours_a_lease_that_was_longer_than_usual(is_recent):
    court = Court(5, busy=1)
    away = court.busy[0]
    away.leasing._worst, away.leasing._wary_until = 5.0, court.desk.now + 3  # as after a lapse
    court.wait(3 if is_recent else 30)
    assert (away.leasing.left > 10) == is_recent
    court.part(away)
    court.restart()
    court.wait(30 if is_recent else 5)
    assert court.has_moved(away)


@pytest.mark.parametrize("holder", ["returns first", "returns last", "is cut off"])
@pytest.mark.parametrize("was_told_to_end", [False, True])
def test_a_run_that_the_journal_never_knew_of_does_not_begin_beside_a_later_one(
    holder, was_told_to_end
):
    court = Court(3, busy=1)
    (node,), unknown = court.busy, Node("unknown", 1)
    unknown.keys = node.keys[:]  # from a scheduler that ended before its first write
    if was_told_to_end:  # and the order is lost
        court.join(unknown)
        court.wait(1)
    if holder != "returns first":
        court.unlinked.add(node.name)
    court.restart()
    court.nodes[unknown.name] = unknown
    court.join(unknown)
    court.wait(0.5)
    if holder == "returns last":
        court.unlinked.clear()
        court.join(node)
    court.wait(10)
    assert node.is_running == (holder != "is cut off")
    assert sum(each.is_running and bool(each.keys) for each in court.nodes.values()) == 1


@pytest.mark.parametrize("restarts_first", [False, True])
def test_a_restart_with_a_shorter_timeout_honours_the_former_leases(restarts_first):
    court = Court(5, busy=1, worker_timeout=30)
    if restarts_first:
        court.restart(worker_timeout=5)
        court.wait(8)
    court.part(node := court.busy[0])
    court.restart(worker_timeout=5)
    court.wait(32)
    assert node.was_killed and court.has_moved(node)
