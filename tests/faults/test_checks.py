"""Each check must fire on a record that breaks its promise, and only then."""

from collections import Counter
from dataclasses import replace

import pytest

from faults.checks import check
from faults.copies import check_copies, check_exchanges
from faults.excuses import may_refuse_retirement
from faults.plan import Fault, NodePlan, Plan
from faults.record import Call, Injected, Link, Outcome, Record, Said, Suspension
from faults.suspensions import check_suspensions, is_suspended, read_suspensions
from slackwater.config.limits import MIB
from slackwater.core.scheduler.workers import verdicts
from slackwater.protocol import clients, workers
from slackwater.protocol.base import Fence
from slackwater.protocol.stamps import Stamps
from slackwater.protocol.tasks import Acted, Crawling

SOURCE, ANSWER = (1 << 32) + 1, (1 << 32) + 2


class Story:
    """A client submits two tasks, and worker `a` finishes the first."""

    def __init__(self, profile="mixed"):
        self.record = Record(Plan(0, profile, [], []))
        self.now = 0.0
        self.record.links = [Link(i, peer, "s") for i, peer in enumerate(("c0", "a", "b"))]
        self.client, self.a, self.b = self.record.links
        self.client.of_client = True
        tasks = [
            clients.TaskSpec(SOURCE, "source", 0, [], b""),
            clients.TaskSpec(ANSWER, "answer", 0, [SOURCE], b""),
        ]
        self.say(self.client, clients.Submit(1, 1, "job", 2, ["group"], tasks, [ANSWER]))
        self.say(self.a, workers.Done(SOURCE, 1, 10, 77, 0, 0.1))

    def say(self, link, *messages, up=True):
        for message in messages:
            self.now += 0.2
            link.said.append(Said(self.now, link, up, message, self.now))
            self.record.said.append(link.said[-1])

    def tell(self, link, *messages):
        self.say(link, *messages, up=False)

    def vouch(self, link, copy):
        self.tell(link, workers.Vouch(copy, [SOURCE]))
        self.say(link, workers.Vouched(copy, [(SOURCE, copy)]))

    def broken(self):
        self.say(self.a, workers.Done(ANSWER, 9, 10, 78, 77, 0.1))
        self.tell(self.a, workers.Free([(SOURCE, 1)]))
        self.tell(self.client, clients.Collected(1, [clients.Value(ANSWER, 10, 78, b"", "")]))
        check(self.record)
        return [violation.check for violation in self.record.violations]


def test_freeing_what_is_no_longer_needed_is_fine():
    assert Story().broken() == []


def test_dropping_the_only_copy():
    story = Story()
    story.tell(story.a, workers.Free([(SOURCE, 1)]))
    assert story.broken() == ["last-copy"]


@pytest.mark.parametrize(("is_late", "expected"), [(True, []), (False, ["last-copy"])])
def test_a_first_result_may_be_freed_only_if_a_later_run_had_been_sent(is_late, expected):
    story, done = Story(), workers.Done(ANSWER, 2, 10, 78, 77, 0.1)
    story.say(story.b, *[done] * (not is_late))
    story.tell(story.a, workers.Run(ANSWER, 0, b"", [], 1, 0, 0, False, 0))
    story.say(story.b, *[done] * is_late)
    story.tell(story.b, workers.Free([(ANSWER, 2)]))
    assert story.broken() == expected


def test_a_late_first_result_that_has_been_used_may_not_be_freed():
    story = Story()
    story.tell(story.a, workers.Run(ANSWER, 0, b"", [], 1, 0, 0, False, 0))
    story.say(story.b, workers.Done(ANSWER, 2, 10, 78, 77, 0.1))
    story.tell(story.client, clients.Collected(1, [clients.Value(ANSWER, 10, 78, None, "b")]))
    story.tell(story.b, workers.Free([(ANSWER, 2)]))
    assert story.broken() == ["last-copy"]


@pytest.mark.parametrize("vouches", [False, True])
def test_a_late_first_result_beside_the_later_runs_is_excused_until_it_vouches(vouches):
    story = Story()
    story.tell(story.a, workers.Run(ANSWER, 0, b"", [], 1, 0, 0, False, 0))
    story.say(story.b, workers.Done(ANSWER, 2, 10, 78, 77, 0.1))
    story.say(story.a, workers.Done(ANSWER, 3, 10, 78, 77, 0.1))
    story.tell(story.client, clients.Collected(1, [clients.Value(ANSWER, 10, 78, None, "a")]))
    if vouches:
        story.tell(story.b, workers.Vouch(1, [ANSWER]))
        story.say(story.b, workers.Vouched(1, [(ANSWER, 2)]))
        story.tell(story.a, workers.Free([(ANSWER, 3)]))
    story.tell(story.b, workers.Free([(ANSWER, 2)]))
    assert story.broken() == ["last-copy"] * vouches


def test_nor_may_one_that_was_first_used_after_the_later_run_had_finished():
    story = Story()
    story.tell(story.a, workers.Run(ANSWER, 0, b"", [], 1, 0, 0, False, 0))
    story.say(story.b, workers.Done(ANSWER, 2, 10, 78, 77, 0.1))
    story.say(story.a, workers.Done(ANSWER, 3, 10, 78, 77, 0.1))
    story.tell(story.a, workers.Free([(ANSWER, 3)]))
    story.tell(story.client, clients.Collected(1, [clients.Value(ANSWER, 10, 78, None, "b")]))
    story.tell(story.b, workers.Free([(ANSWER, 2)]))
    assert "last-copy" in story.broken()


@pytest.mark.parametrize(("again", "expected"), [(76, []), (77, ["last-copy"])])
def test_what_came_through_an_exchange_may_be_freed_only_if_its_source_changed(again, expected):
    story, exchange, user = Story(), ANSWER + 1, ANSWER + 3
    tasks = [
        clients.TaskSpec(exchange, "exchange", 0, [SOURCE], b"", sections=[0, 1]),
        clients.TaskSpec(user, "user", 0, [exchange + 1], b""),
    ]
    story.say(story.client, clients.Submit(2, 2, "job", 2, ["group"], tasks, [user]))
    story.say(story.a, workers.Done(user, 2, 10, 79, 0, 0.1))
    story.say(story.b, workers.Done(SOURCE, 1, 10, again, 0, 0.1))
    story.tell(story.a, workers.Free([(user, 2)]))
    story.tell(story.client, clients.Collected(1, [clients.Value(user, 10, 79, b"", "")]))
    assert [violation.check for violation in check_copies(story.record)] == expected


@pytest.mark.parametrize(("meaning", "expected"), [(5, []), (6, ["two-generations"])])
def test_the_source_of_an_exchange_must_be_made_again_with_its_meaning(meaning, expected):
    story, exchange = Story(), ANSWER + 1
    task = clients.TaskSpec(exchange, "exchange", 0, [ANSWER], b"", sections=[0, 1])
    story.say(story.client, clients.Submit(2, 2, "job", 2, ["group"], [task], [exchange]))
    story.say(story.a, workers.Done(ANSWER, 2, 10, 78, 77, 0.1, meaning=5))
    story.say(story.b, workers.Done(ANSWER, 2, 10, 79, 77, 0.1, meaning=meaning))
    assert [violation.check for violation in check_exchanges(story.record)] == expected


@pytest.mark.parametrize(("released", "expected"), [(True, []), (False, ["last-copy"])])
def test_an_answer_that_is_sent_again_is_needed_until_it_is_released(released, expected):
    story = Story()
    answer = clients.Collected(1, [clients.Value(SOURCE, 10, 77, None, "a")])
    story.tell(story.client, answer)
    story.say(story.client, clients.Release(2, [SOURCE] * released))
    story.tell(story.a, workers.Free([(SOURCE, 1)]))
    story.tell(story.client, answer)
    assert [violation.check for violation in check_copies(story.record)] == expected


@pytest.mark.parametrize("vouched", [True, False])
def test_a_drop_needs_a_voucher(vouched):
    story = Story()
    story.say(story.b, workers.Fetched(SOURCE, 2, 77))
    if vouched:
        story.vouch(story.b, 2)
    story.tell(story.a, workers.Free([(SOURCE, 1)]))
    assert story.broken() == ([] if vouched else ["unvouched-drop"])


def test_two_holders_that_vouch_for_each_other():
    story = Story()
    story.say(story.b, workers.Fetched(SOURCE, 2, 77))
    story.vouch(story.a, 1)
    story.vouch(story.b, 2)
    story.tell(story.a, workers.Free([(SOURCE, 1)]))
    story.tell(story.b, workers.Free([(SOURCE, 2)]))
    assert story.broken() == ["last-copy"]


@pytest.mark.parametrize("state", ["old", "empty"])
def test_a_wrong_state_folder_is_no_excuse_for_a_drop(state):
    story, successor = Story(), Link(3, "a", "t")
    story.record.injected.append(
        Injected(Fault(0, "restart-stale", "s", state, 1), 0, story.now + 0.1)
    )
    story.a.ended = story.now + 0.1
    client = Link(4, "c0", "t")
    story.say(client, clients.ClientHello(1, "user"))
    story.tell(client, clients.ClientWelcome(2, 1, []))
    story.say(successor, workers.Fetched(SOURCE, 2, 77))
    story.tell(successor, workers.Free([(SOURCE, 2)]))
    assert story.broken() == ["last-copy"]


def test_running_what_a_worker_holds():
    story = Story()
    story.now += 2
    story.tell(story.b, workers.Run(SOURCE, 0, b"", [], 1, 0, 0, False, 0))
    assert story.broken() == ["needless-run"]


class Sick(Story):
    """Worker `a` has a block of 40 MiB for an exchange. Its machine moves 3 MiB/s, for 20 s."""

    def __init__(self, kind, size=40 * MIB):
        super().__init__("sick")
        self.record.plan.nodes.extend(NodePlan(n, f"host-{n}", 1 << 28, 1, 0) for n in "ab")
        self.fault = Injected(Fault(0, kind, "a", "recovering", 20, 3 * MIB), 0, 20)
        self.record.injected.append(self.fault)
        exchange = clients.TaskSpec(ANSWER + 1, "exchange", 0, [SOURCE], b"", sections=[0])
        self.say(self.client, clients.Submit(2, 2, "job", 1, ["group"], [exchange], []))
        self.say(self.a, workers.Done(SOURCE, 1, size, 77, 0, 0.1))

    def measures(self, own, others=300):
        self.say(self.a, workers.Health(disk_rate=own * MIB))
        self.say(self.b, workers.Health(disk_rate=others * MIB))

    def suspend(self):
        reasons = {"slow-link": verdicts.SLOW, "slow-disk": verdicts.DISK}
        reason = reasons.get(self.fault.fault.kind, verdicts.RELAYED)
        self.record.suspensions.append(Suspension(self.now, "host-a", reason))

    def remakes(self, after=2, is_suspended=True):
        if is_suspended:
            self.suspend()
        self.now += after
        self.tell(self.b, workers.Run(SOURCE, 0, b"", [], 1, 0, 0, False, 0))

    def broken(self):
        return [violation.check for violation in check_copies(self.record)]


@pytest.mark.parametrize(
    ("change", "is_allowed"),
    [
        ({}, True),
        ({"kind": "slow-cpu"}, False),
        ({"kind": "slow-link"}, False),
        ({"spilled": False}, False),
        ({"others": 45}, False),  # 15 times as fast
        ({"own": 9}, False),  # so it is read in 4.4 s
        ({"at": 100}, True),  # it has recovered, but nothing shows that
        ({"at": 150}, False),
    ],
)
def test_what_lies_on_a_very_slow_disk_may_be_run_again(change, is_allowed):
    story = Sick(change.get("kind", "slow-disk"))
    story.now += change.get("at", 0)
    story.say(story.a, workers.Spilled([SOURCE] * change.get("spilled", True), []))
    story.measures(change.get("own", 3), change.get("others", 300))
    story.remakes()
    assert story.broken() == ["needless-run"] * (not is_allowed)


@pytest.mark.parametrize("is_small", [False, True])
@pytest.mark.parametrize(
    ("waited", "others", "is_allowed"), [(6, 300, True), (2, 300, False), (6, 100, False)]
)
def test_little_on_a_very_slow_disk_may_be_run_again_once_a_task_has_long_waited(
    waited, others, is_allowed, is_small
):
    story = Sick("slow-disk", 512 if is_small else 40 * MIB)
    story.say(story.a, workers.Spilled([SOURCE], []))
    story.measures(9, others)
    story.tell(story.a, workers.Run(ANSWER, 0, b"", [], 1, 0, 0, False, 0))
    story.now += waited
    story.tell(story.a, workers.Recall([ANSWER]))
    story.remakes(0)
    assert story.broken() == ["needless-run"] * (is_small or not is_allowed)


@pytest.mark.parametrize(("age", "is_allowed"), [(3, False), (6, True)])
def test_a_neighbour_s_fast_write_speaks_for_a_disk_only_while_it_is_recent(age, is_allowed):
    story = Sick("slow-disk")
    story.record.plan.nodes.append(NodePlan("c", "host-a", 1 << 28, 1, 0))
    story.say(replace(story.a, peer="c"), workers.Health(disk_rate=300 * MIB))
    story.now += age
    story.say(story.a, workers.Spilled([SOURCE], []))
    story.measures(3)
    story.remakes()
    assert story.broken() == ["needless-run"] * (not is_allowed)


@pytest.mark.parametrize("since", ["recovered", "loaded", "copied", "made there", "remade"])
def test_a_slow_disk_is_no_excuse_once_a_result_is_no_longer_stranded(since):
    story = Sick("slow-disk")
    story.say(story.a, workers.Spilled([SOURCE], []))
    story.measures(3)
    if since == "recovered":
        story.now += 20
        story.measures(300)
    elif since == "loaded":
        story.say(story.a, workers.Spilled([], [SOURCE]))
    elif since == "copied":
        story.say(story.b, workers.Fetched(SOURCE, 2, 77))
    elif since == "made there":
        story.tell(story.a, workers.Free([(SOURCE, 1)]))
        story.say(story.a, workers.Done(SOURCE, 2, 40 * MIB, 77, 0, 0.1))
    else:
        story.remakes()
        story.say(story.b, workers.Done(SOURCE, 2, 40 * MIB, 77, 0, 0.1))
        story.say(story.b, workers.Damaged(SOURCE, 2))
    story.remakes()
    assert set(story.broken()) == {"needless-run"}


@pytest.mark.parametrize(
    ("change", "is_allowed"),
    [
        ({}, True),
        ({"kind": "slow-disk"}, True),
        ({"kind": "slow-cpu"}, False),
        ({"awaited": "host-b:1"}, False),
        ({"rate": 25}, False),
        ({"at": 20}, False),  # it has recovered
        ({"at": 4}, False),  # a healthy machine may be swamped for as long
        ({"at": 4, "kind": "slow-disk"}, False),
        ({"at": 0, "kind": "slow-disk", "timed": True}, True),
        ({"at": 1, "fetches": 3}, True),
        ({"at": 1, "fetches": 20}, False),
        ({"after": 11}, False),
        ({"sections": []}, True),
        ({"at": 0, "kind": "slow-disk", "timed": True, "sections": []}, False),  # so it is no block
    ],
)
def test_what_holds_up_others_may_be_run_again(change, is_allowed):
    story = Sick(change.get("kind", "slow-link"))
    story.fault.fault = replace(story.fault.fault, rate=change.get("rate", 3) * MIB)
    story.client.said[-1].message.tasks[0].sections = change.get("sections", [0])
    if change.get("timed"):
        story.measures(3)
    for link, rate in ((story.a, change["fetches"]), (story.b, 300)) if "fetches" in change else ():
        story.say(link, workers.Health(network_rate=rate * MIB))
    story.now += change.get("at", 18) - story.now * ("timed" not in change) + 0.5
    story.say(story.b, workers.Awaited([change.get("awaited", "host-a:1")], []))
    story.remakes(change.get("after", 2))
    assert story.broken() == ["needless-run"] * (not is_allowed)


@pytest.mark.parametrize(
    ("kind", "victim", "lasts", "awaited", "run", "is_allowed"),
    [
        ("cut-peers", "a", 12, 8, 9, True),
        ("cut-peers", "a", 0.5, 0.3, 7.5, False),
        ("cut-peers", "a", 0.5, 10.3, 20, False),
        ("cut-peers", "b", 12, 8, 9, False),  # the reader
        ("cut-peers", "c", 12, 8, 9, False),
        ("part-peers", "a", 0, 24, 25, True),  # which stays
        ("slow-link", "a", 12, 8, 9, True),
        ("slow-link", "a", 4, 0.3, 7.5, False),
    ],
)
def test_only_a_long_fault_of_the_holder_s_own_excuses_a_second_run(
    kind, victim, lasts, awaited, run, is_allowed
):
    story, named = Sick(kind), ["host-a:1"]
    story.record.plan.nodes.append(NodePlan("c", "host-c", 1 << 28, 1, 0))
    story.fault.fault = replace(story.fault.fault, victim=victim)
    story.fault.began, story.fault.ended, story.now = 1, 1 + lasts, 0.8 + awaited
    is_slow = kind == "slow-link"
    story.say(story.b, workers.Awaited(named * is_slow, [], named * (not is_slow)))
    story.now = 0.8 + run
    story.remakes(0)
    assert story.broken() == ["needless-run"] * (not is_allowed)


@pytest.mark.parametrize("host", ["host-a", "host-c"])
def test_a_second_copy_leaves_a_result_stranded_only_on_the_same_machine(host):
    story = Sick("slow-link")
    story.record.plan.nodes.append(NodePlan("c", host, 1 << 28, 1, 0))
    story.say(replace(story.a, peer="c"), workers.Fetched(SOURCE, 2, 77))
    story.now = 19
    story.say(story.b, workers.Awaited(["host-a:1"], []))
    story.remakes()
    assert bool(story.broken()) == (host == "host-c")


@pytest.mark.parametrize(("reported", "traced", "expected"), [(2, 2, 0), (1, 2, 1), (2, 3, 1)])
def test_an_input_may_run_again_only_as_it_is_made_for_stranded_results(reported, traced, expected):
    story, (table, other) = Sick("slow-link"), (ANSWER + 2, ANSWER + 3)
    story.client.said[0].message.tasks[0].deps = [table]
    story.client.said[-1].message.tasks[0].deps.append(other)
    for key, deps in (table, []), (other, [table]):
        story.client.said[0].message.tasks.append(clients.TaskSpec(key, "more", 0, deps, b""))
    story.say(story.a, workers.Done(other, 2, MIB, 5, 0, 0.1))
    story.say(story.b, *[workers.Done(table, 1, MIB, 6, 0, 0.1)] * reported)
    story.now = 19
    story.say(story.b, workers.Awaited(["host-a:1"], []))
    story.remakes()
    story.tell(story.b, workers.Run(other, 0, b"", [], 1, 0, 0, False, 0))
    story.record.executions["table"] = [("finished", "b")] * traced
    story.record.keys["table"] = table
    check(story.record)
    assert [each.check for each in story.record.violations] == ["redone"] * expected


def test_a_result_that_is_rightly_run_again_excuses_one_more_run_of_itself_and_no_other():
    story = Sick("slow-link")
    story.now = 19
    story.say(story.b, workers.Awaited(["host-a:1"], []))
    story.remakes(), story.remakes()  # the first was taken back
    for task, key, runs in ("twice", SOURCE, 2), ("thrice", SOURCE, 3), ("answer", ANSWER, 2):
        story.record.executions[task], story.record.keys[task] = [("finished", "b")] * runs, key
    check(story.record)
    found = [(each.check, each.text.split()[0]) for each in story.record.violations]
    assert found == [("redone", "thrice"), ("redone", "answer")]


@pytest.mark.parametrize(
    ("reply", "expected"),
    [
        ([workers.Declined(5)], []),
        ([workers.Locate(5, 1), workers.Declined(5)], ["paused-accepts"]),
        ([], ["paused-accepts"]),
    ],
)
def test_a_paused_worker_must_refuse(reply, expected):
    story, paused = Story(), workers.Health(paused="its disk is full")
    story.say(story.a, paused)
    story.tell(story.a, workers.Acquire(5, 10, 1, False, True))
    story.say(story.a, *reply, *[paused] * 10)
    assert story.broken() == expected


def test_evicting_a_worker_that_speaks():
    story = Story()
    story.say(story.b, *[workers.Health()] * 10)
    story.b.ended, story.b.ended_by = story.now + 0.1, "scheduler"
    assert story.broken() == ["evicted"]


@pytest.mark.parametrize(("gone_in", "expected"), [(0.098, []), (0.102, ["evicted"])])
def test_a_superseded_scheduler_that_has_gone_evicts_nobody(gone_in, expected):
    story = Story()
    story.say(story.b, *[workers.Health()] * 10)
    story.record.superseded[story.b.scheduler] = story.now + gone_in
    story.b.ended, story.b.ended_by = story.now + 0.1, "scheduler"
    assert story.broken() == expected


def test_keeping_a_silent_worker():
    story = Story()
    story.say(story.b, workers.Health())
    story.say(story.a, *[workers.Health()] * 40)
    assert story.broken() == ["not-evicted"]


@pytest.mark.parametrize(
    ("outcome", "expected"),
    [
        (Outcome("j", "chain", 0, 0, 1, "x", "x"), []),
        (Outcome("j", "chain", 0, 0, 1, "x", "y"), ["wrong-answer"]),
        (Outcome("j", "chain", 0, 0), ["hang"]),
        (Outcome("j", "chain", 0, 0, 1, error="SessionLost"), ["error"]),
        (Outcome("j", "many_fits", 0, 0, 1, error="ResultDiverged", text="unseeded_"), ["error"]),
        (Outcome("j", "seen_fit", 0, 0, 1, error="ResultDiverged", text="unseeded_fit"), []),
    ],
)
def test_answers_after_a_kill(outcome, expected):
    story = Story()
    story.record.injected.append(Injected(Fault(0, "kill", "a", "old", 1), 0.5))
    story.record.outcomes.append(outcome)
    assert story.broken() == expected


def test_memory_repeats_and_logs_in_a_calm_run():
    story = Story("calm")
    story.record.peaks.append(("a", 101, 100))
    story.record.executions["source"] = [("finished", "a at 1"), ("finished", "b at 2")]
    story.record.logs["a"] = "something happened"
    assert story.broken() == ["over-cap", "redone", "noisy"]


@pytest.mark.parametrize(
    ("task", "events", "expected"),
    [
        ("j/mix-1", "started finished", []),
        ("j/mix-1", "started started finished", ["restarted"]),
        ("j/mix-1", "started raised", ["cut-short"]),
        ("j/mix-1", "started", ["cut-short"]),
        ("j/_fail-1", "started raised", []),
        ("j/_fail-1", "started", ["cut-short"]),
        ("j/sleep-1", "started unwound", ["unwound"]),
        ("j/sleep-1", "started", []),
    ],
)
def test_with_no_fault_a_task_starts_once_and_ends(task, events, expected):
    story = Story("calm")
    story.record.executions[task] = [(event, "a") for event in events.split()]
    assert story.broken() == expected


@pytest.mark.parametrize(
    ("faults", "copies", "expected"),
    [
        ("freeze drop-packets retire mistake-state damage-state", 1, ["lost-original"]),
        ("kill", 1, []),
        ("kill", 2, ["lost-original"]),
        ("damage-spill damage-spill retire", 2, ["lost-original"]),
        ("kill damage-spill", 2, []),
    ],
)
def test_an_original_may_be_lost_only_with_all_its_copies(faults, copies, expected):
    story = Story()
    story.record.injected += [Injected(Fault(0, kind, "a", "", 1), 0) for kind in faults.split()]
    lost = {"error": "ResultDiverged", "text": "unseeded_fit", "copies": copies}
    story.record.outcomes.append(Outcome("original-1", "original", 0, 0, 1, **lost))
    assert story.broken() == expected


@pytest.mark.parametrize(
    ("second", "read", "expected"),
    [
        (Call("publish", "n", 2, 3, 4), 2, []),
        (Call("publish", "n", 2, 3, 4), 1, ["stale-name"]),
        (Call("publish", "n", 2, 3, 4), 0, ["stale-name"]),
        (Call("publish", "n", 2, 3, None), 1, []),
        (Call("publish", "n", 2, 3, None), 2, []),
        (Call("publish", "n", 2, 7, 8), 2, ["stale-name"]),
        (Call("unpublish", "n", 2, 3, 4), 0, []),
        (Call("unpublish", "n", 2, 3, 4), 1, ["stale-name"]),
    ],
)
def test_a_name_gives_its_latest_version(second, read, expected):
    story = Story()
    calls = [Call("publish", "n", 1, 1, 2), second, Call("read", "n", read, 5, 6)]
    story.record.outcomes.append(Outcome("j", "publish", 0, 0, 9, calls=calls))
    assert story.broken() == expected


@pytest.mark.parametrize(
    ("kind", "folder", "changes", "read", "lost"),
    [
        # The folder is copied at 10, and its scheduler runs from 12 (until 14, by mistake).
        ("restart-stale", "old", "publish@1", 20, True),
        ("supersede", "", "publish@1", 20, True),
        ("mistake-state", "old", "publish@1", 13, True),
        ("mistake-state", "empty", "publish@1", 20, True),
        ("restart-stale", "old", "publish@1 publish@11", 20, True),
        ("restart-stale", "old", "publish@15", 20, True),
        ("restart-stale", "empty", "publish@15", 20, True),
        ("restart-stale", "old", "publish@11", 20, False),
        ("restart-stale", "old", "publish@1 unpublish@2 publish@11", 20, False),
        ("restart-stale", "empty", "publish@1", 20, False),
        ("mistake-state", "empty", "publish@1", 13, False),
    ],
)
def test_a_name_may_vanish_only_with_a_folder_that_lacks_it(kind, folder, changes, read, lost):
    story, calls = Story(), [Call("read", "n", 0, read, read + 0.5)]
    story.record.injected.append(Injected(Fault(0, kind, "s", folder, 1), 10, 14))
    for version, (verb, at) in enumerate((each.split("@") for each in changes.split()), 1):
        calls.append(Call(verb, "n", version, int(at), int(at) + 0.5))
    story.record.outcomes.append(Outcome("j", "publish", 0, 0, 9, calls=calls))
    assert story.broken() == ["stale-name"] * lost


@pytest.mark.parametrize(
    ("twist", "expected"),
    [
        ("", []),
        ("a name changed, and it is told to keep", []),
        ("a name changed", ["last-copy"]),
        ("made before the copy", ["last-copy"]),
        ("used", ["last-copy"]),
        ("made again", ["last-copy"]),
    ],
)
def test_an_old_folder_may_free_only_what_it_cannot_trace(twist, expected):
    story, successor, client = Story(), Link(3, "a", "t"), Link(4, "c0", "t")
    run = workers.Run(ANSWER, 0, b"", [workers.Input(SOURCE, 10, 77)], 1, 0, 0, False, 0)
    story.tell(story.a, run)
    copied = story.now + (2 if twist == "made before the copy" else -0.1)
    story.record.injected.append(Injected(Fault(0, "restart-stale", "s", "old", 1), copied, 9))
    story.now += 4
    stamps = Stamps({1: 5} if "name" in twist else {})
    story.tell(story.a, stamps)
    story.a.ended = story.now
    story.say(client, clients.ClientHello(1, "user"))
    story.tell(client, clients.ClientWelcome(2, 1, []))
    held = [workers.Held(ANSWER, 2, 10, 78, 77, False)]
    hello = workers.Register("a", "", 1, 1, 1, {}, [], held, [], workers.Health(), stamps=stamps)
    story.say(successor, hello)
    story.tell(successor, workers.WorkerWelcome(2, b"", [1] * ("keep" in twist)))
    answer = clients.Collected(1, [clients.Value(ANSWER, 10, 78, None, "a")])
    if twist == "used":
        story.tell(client, answer)
    if twist == "made again":
        story.tell(successor, run)
        story.say(successor, workers.Done(ANSWER, 2, 10, 78, 77, 0.1))
    story.tell(successor, workers.Free([(ANSWER, 2)]))
    story.tell(client, answer)
    assert [violation.check for violation in check_copies(story.record)] == expected


@pytest.mark.parametrize(
    ("task", "starts", "warned", "expected"),
    [
        ("j/_descend-1", 2, [SOURCE], []),
        ("j/_descend-1", 2, [ANSWER], ["restarted"]),
        ("j/_descend-1", 3, [SOURCE], ["restarted"]),
        ("j/mix-1", 2, [SOURCE], ["restarted"]),
    ],
)
def test_each_second_start_needs_a_warning_of_its_own(task, starts, warned, expected):
    story = Story("calm")
    story.record.executions[task] = [("started", "a")] * starts + [("finished", "a")]
    story.record.keys[task] = SOURCE
    story.record.warned.update(warned)
    story.record.logs["clients"] = "RuntimeWarning: a task was stopped and will start again"
    assert story.broken() == expected


@pytest.mark.parametrize("kind", ["slow-link", "slow-disk"])
def test_a_sick_machine_is_not_lost_and_excuses_no_error(kind):
    story, fault = Story("sick"), Fault(0, kind, "a", "throughout", 0, 1)
    story.record.plan.nodes.append(NodePlan("a", "127.0.0.2", 1 << 28, 1, 0))
    story.record.injected.append(Injected(fault, 0))
    story.record.outcomes.append(Outcome("c0j0", "ranks", 0, 1, 2, error="KilledWorker"))
    story.record.executions["source"] = [("finished", "a at 1"), ("finished", "b at 2")]
    story.record.logs["scheduler"] = "WARNING slackwater.runtime.scheduler.main: lost: 'a': silent"
    assert story.broken() == ["error", "redone", "evicted"]


@pytest.mark.parametrize("kind", ["ranks", "appended"])
@pytest.mark.parametrize(
    ("victim", "ended", "expected"), [("a", 11, []), ("b", 11, ["error"]), ("a", 5, ["error"])]
)
def test_a_lost_run_is_excused_only_by_a_fault_that_it_met(kind, victim, ended, expected):
    story = Story()
    story.record.plan.nodes.extend(NodePlan(name, name, 1 << 28) for name in "ab")
    story.tell(story.a, workers.Run(ANSWER, 0, b"", [], 1, 0, 0, False, 0))
    story.record.injected.append(Injected(Fault(0, "kill", victim, "old", 0), 0, ended))
    text = "KilledWorker: answer: is marked once"
    story.record.outcomes.append(Outcome("c0j0", kind, 0, 10, 12, error="KilledWorker", text=text))
    assert story.broken() == expected


def test_logs_are_quiet_in_a_calm_run_of_large_tasks_too():
    story = Story("calm")
    story.record.plan = replace(story.record.plan, work="wide")
    story.record.logs["a"] = "something happened"
    assert story.broken() == ["noisy"]


@pytest.mark.parametrize(
    ("kind", "away", "began", "ended", "expected"),
    [
        ("use_original", 10, 1, 6, ["lost-original"]),
        ("use_original", 35, 1, 20, ["lost-original"]),
        ("use_original", 35, 1, 34, ["lost-original"]),
        ("use_original", 35, 60, 61, ["lost-original"]),
        ("original", 35, 36, 37, ["lost-original"]),
        ("seen_fit", 10, 1, 6, ["error"]),
        ("seen_fit", 35, 1, 34, ["error"]),
    ],
)
def test_an_absent_holder_is_waited_for_however_long(kind, away, began, ended, expected):
    story = Story()
    story.record.injected.append(Injected(Fault(0, "freeze", "a", "", away), 0, away))
    lost = {"error": "ResultDiverged", "text": "unseeded_fit", "copies": int("original" in kind)}
    story.record.outcomes.append(Outcome("j", kind, 0, began, ended, **lost))
    assert story.broken() == expected


@pytest.mark.parametrize(
    ("disks", "error", "began", "expected"),
    [
        ("all", "ClusterFull", 1, []),
        ("all", "DataLost", 1, ["error"]),
        ("all", "ClusterFull", 21, ["error"]),
        ("standbys", "ClusterFull", 1, ["error"]),
    ],
)
def test_only_the_leader_s_full_disk_may_refuse_a_job(disks, error, began, expected):
    story = Story()
    story.record.injected.append(Injected(Fault(0, "fill-disk", "s", disks, 1), 0, 20))
    story.record.outcomes.append(Outcome("j", "scattered", 0, began, 30, error=error))
    assert story.broken() == expected


@pytest.mark.parametrize(
    ("profile", "task", "expected"),
    [
        ("restart", "j/mix-1", ["restarted"]),
        ("no-scheduler", "j/mix-1", ["restarted"]),
        ("mixed", "j/mix-1", []),
        ("mixed", "j/_append-1", ["restarted"]),
    ],
)
def test_a_second_start_needs_a_lost_run_and_a_task_that_may_repeat(profile, task, expected):
    story = Story(profile)
    story.record.executions[task] = [("started", "a"), ("started", "b"), ("finished", "b")]
    assert story.broken() == expected


@pytest.mark.parametrize(
    ("kind", "victim", "ended", "expected"),
    [
        ("kill", "a", 9, []),
        ("kill", "b", 9, ["error"]),
        ("kill", "a", 0.05, ["error"]),
        ("terminate", "a", 9, ["error"]),
    ],
)
def test_a_result_may_diverge_only_if_its_own_holder_was_destroyed(kind, victim, ended, expected):
    story = Story()
    story.tell(story.b, workers.Run(SOURCE, 0, b"", [], 1, 0, 0, False, 0))
    story.record.injected.append(Injected(Fault(0, kind, victim, "", 1), 0, ended))
    error = {
        "error": "ResultDiverged",
        "text": "ResultDiverged: source, an unseeded_fit, was lost\nA note",
    }
    story.record.outcomes.append(Outcome("j", "seen_fit", 0, 0.1, 1, **error))
    assert story.broken() == expected


@pytest.mark.parametrize(("meaning", "expected"), [(5, []), (6, ["undone"])])
def test_a_result_that_its_client_saw_finish_keeps_its_value(meaning, expected):
    story = Story()
    story.say(story.a, workers.Done(ANSWER + 1, 2, 10, 80, 0, 0.1, meaning=5))
    story.tell(story.client, clients.Finished([ANSWER + 1]))
    story.say(story.b, workers.Done(ANSWER + 1, 1, 10, 81, 0, 0.1, meaning=meaning))
    story.tell(story.client, clients.Collected(2, [clients.Value(ANSWER + 1, 10, 81, b"", "")]))
    assert story.broken() == expected


@pytest.mark.parametrize(
    ("change", "is_allowed"),
    [
        ({}, True),
        ({"is_optional": False}, False),
        ({"fence": Fence.NONE}, False),
        ({"at": 150}, False),  # no machine has been slow for long
        ({"on": "a"}, False),
        ({"slow": "b"}, False),  # so a healthy machine has it
    ],
)
def test_a_spare_run_is_fenced_and_elsewhere_and_needs_a_slow_machine(change, is_allowed):
    story = Sick("slow-cpu")
    story.fault.fault = replace(story.fault.fault, victim=change.get("slow", "a"))
    story.now += change.get("at", 2)
    run = workers.Run(SOURCE, 0, b"", [], 1, 0, 0, False, 0)
    run.fence, run.is_optional = change.get("fence", Fence.ON), change.get("is_optional", True)
    story.tell(getattr(story, change.get("on", "b")), run)
    assert story.broken() == ["needless-run"] * (not is_allowed)


@pytest.mark.parametrize(("holder", "allowed"), [("a", 1), ("b", 0)])
def test_an_input_has_an_optional_run_only_for_what_a_slow_machine_has(holder, allowed):
    story = Sick("slow-cpu")
    story.say(getattr(story, holder), workers.Done(ANSWER, 2, MIB, 78, 77, 0.1))
    story.tell(story.a, workers.Free([(SOURCE, 1)]))
    run = workers.Run(SOURCE, 0, b"", [], 1, 0, 0, False, 0)
    run.fence, run.is_optional = Fence.ON, True
    story.tell(story.b, run)
    story.broken()
    assert story.record.remade[SOURCE] == allowed


@pytest.mark.parametrize(
    ("kind", "waited", "allowed"), [("slow-cpu", 3, 1), ("slow-cpu", 1, 0), ("slow-link", 3, 0)]
)
def test_a_running_task_leaves_only_a_machine_that_has_long_crawled(kind, waited, allowed):
    story = Sick(kind)
    story.tell(story.a, workers.Run(ANSWER, 0, b"", [], 1, 0, 0, False, 0))
    story.now += waited
    story.say(story.a, Crawling([ANSWER], waited, 5), workers.Returned([ANSWER]))
    story.broken()
    assert story.record.crawled[ANSWER] == allowed


@pytest.mark.parametrize(
    ("events", "is_reported", "expected"),
    [
        ("started started acted finished", False, []),
        ("started acted started acted finished", False, ["restarted"]),
        ("started started finished", True, ["restarted"]),
    ],
)
def test_a_crawl_excuses_no_start_after_a_side_effect(events, is_reported, expected):
    story = Sick("slow-cpu")
    story.tell(story.a, workers.Run(ANSWER, 0, b"", [], 1, 0, 0, False, 0))
    story.now += 4
    story.say(story.a, *[Acted(ANSWER)] * is_reported)
    story.say(story.a, Crawling([ANSWER], 4, 5), workers.Returned([ANSWER]))
    traced = [(event, f"a at {at}") for at, event in enumerate(events.split())]
    story.record.executions["task"], story.record.keys["task"] = traced[::-1], ANSWER
    check(story.record)
    assert [each.check for each in story.record.violations] == expected


@pytest.mark.parametrize("kind", ["slow-link", "slow-disk", "cut-peers"])
def test_nothing_is_run_again_for_the_bytes_of_a_machine_that_is_not_suspended(kind):
    story, named = Sick(kind), ["host-a:1"]
    story.measures(3)
    story.now = 9
    story.say(story.b, workers.Awaited(named, [], named))
    story.remakes(0, is_suspended=False)
    assert story.broken() == ["needless-run"]


@pytest.mark.parametrize("how", ["senders", "relayed"])
@pytest.mark.parametrize(("rate", "expected"), [(3, []), (30, ["needless-run"])])
def test_a_cut_machine_s_results_are_run_again_only_if_they_would_take_long(rate, expected, how):
    story = Sick("cut-peers")
    for _ in range(45):
        story.say(story.a, workers.Health(sent=int(story.now * rate * MIB)))
    story.say(story.b, workers.Awaited(**{"senders": [], "answered": [], how: ["host-a:1"]}))
    story.remakes(0)
    assert story.broken() == expected


@pytest.mark.parametrize(
    ("runs", "is_suspended", "excused"), [(1, True, 1), (2, True, 1), (1, False, 0)]
)
def test_an_input_runs_once_for_a_stranded_result_whose_own_run_is_called_off(
    runs, is_suspended, excused
):
    story, table = Sick("slow-link"), ANSWER + 2
    story.client.said[0].message.tasks[0].deps = [table]
    story.client.said[0].message.tasks.append(clients.TaskSpec(table, "more", 0, [], b""))
    made, freed = workers.Done(table, 1, MIB, 6, 0, 0.1), workers.Free([(table, 1)])
    story.say(story.b, made)
    story.now = 15
    story.say(story.b, workers.Awaited(["host-a:1"], []))
    if is_suspended:
        story.suspend()
    for _ in range(runs):
        story.tell(story.b, freed, workers.Run(table, 0, b"", [], 1, 0, 0, False, 0))
        story.say(story.b, made)
    story.broken()
    assert story.record.remade == Counter({table: excused})


@pytest.mark.parametrize(
    ("kinds", "victim", "lasts", "at", "reason", "is_allowed"),
    [
        (["slow-link"], "a", 12, 9, verdicts.SLOW, True),
        (["slow-link"], "b", 12, 9, verdicts.SLOW, False),
        (["slow-link"], "a", 12, 50, verdicts.SLOW, False),
        (["slow-link"], "a", 12, 9, verdicts.CRAWLING, False),
        (["slow-link"], "a", 12, 9, verdicts.NO_ROUTE, False),
        (["cut-peers"], "a", 0.5, 9, verdicts.RELAYED, False),
        (["kill-task"], "a", 12, 9, verdicts.SLOW, False),
        (["kill"] * 2, "a", 1, 9, verdicts.LOST, False),
        (["kill"] * 3, "a", 1, 9, verdicts.LOST, True),
    ],
)
def test_only_a_fault_of_the_kind_that_is_named_excuses_a_suspension(
    kinds, victim, lasts, at, reason, is_allowed
):
    record = Sick("garbage").record
    record.injected = [Injected(Fault(0, k, victim, "recovering", lasts), 0, lasts) for k in kinds]
    record.suspensions = [Suspension(at, "host-a", reason)]
    assert [e.check for e in check_suspensions(record)] == ["wrongly-suspended"] * (not is_allowed)


def test_a_logged_suspension_has_a_term_which_a_reconnection_does_not_lengthen():
    record = Sick("slow-link").record
    line = (
        "2026-01-01 00:00:{:02},998 WARNING slackwater.runtime.scheduler.main: pause: 'a': {}: {}"
    )
    log = "\n".join(line.format(at, verdicts.SICK, verdicts.SLOW) for at in (0, 20, 50))
    record.suspensions = read_suspensions(record, log)
    times = [record.suspensions[0].at + after for after in (-1, 25, 40, 100, 115)]
    assert [is_suspended(record, "host-a", at) for at in times] == [0, 1, 0, 1, 0]


@pytest.mark.parametrize(("others", "expected"), [(300, []), (30, ["needless-run"])])
def test_a_link_that_was_timed_as_sick_stays_so_when_it_has_slowed_its_readers(others, expected):
    story = Sick("slow-link")
    story.say(story.a, workers.Health(network_rate=3 * MIB))
    story.say(story.b, workers.Health(network_rate=others * MIB))
    story.say(story.b, workers.Health(network_rate=3 * MIB), workers.Awaited(["host-a:1"], []))
    story.remakes()
    assert story.broken() == expected


@pytest.mark.parametrize(
    ("timed", "suspended", "expected"),
    [(1, 2, []), (1, 5, ["needless-run"]), (4, 2, ["needless-run"])],
)
def test_a_link_must_be_timed_as_sick_when_it_is_suspended(timed, suspended, expected):
    story = Sick("slow-link")
    story.record.suspensions.append(Suspension(suspended, "host-a", verdicts.SLOW))
    story.now = timed
    story.say(story.a, workers.Health(network_rate=3 * MIB))
    story.say(story.b, workers.Health(network_rate=300 * MIB))
    story.now = 5.5
    story.say(story.b, workers.Awaited(["host-a:1"], []))
    story.remakes(0, is_suspended=False)
    assert story.broken() == expected


@pytest.mark.parametrize(
    ("work", "faults", "text", "is_allowed"),
    [
        ("actors", 1, "Ledger-1 is an actor, so it can't leave a: release it first", True),
        ("actors", 1, "Ledger-1 is an actor, so it can't leave ab: release it first", False),
        ("actors", 1, "no other worker has room for what a holds", False),
        ("graphs", 1, "Ledger-1 is an actor, so it can't leave a: release it first", False),
        ("graphs", 2, "no other worker has room for what a holds", True),
    ],
)
def test_only_an_actor_or_another_fault_keeps_a_worker(work, faults, text, is_allowed):
    plan = replace(Story().record.plan, work=work, faults=[Fault(0, "retire", "a", "", 0)] * faults)
    assert may_refuse_retirement(plan, "a", text) == is_allowed
