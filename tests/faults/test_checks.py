"""Each check must fire on a record that breaks its promise, and only then."""

import pytest

from faults.checks import check
from faults.copies import check_copies
from faults.plan import Fault, Plan
from faults.record import Call, Injected, Link, Outcome, Record, Said
from slackwater.protocol import clients, workers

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
        (Outcome("j", "fit", 0, 0, 1, error="ResultDiverged", text="unseeded_fit"), ["error"]),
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
        ("j/mix-1", "started unwound started finished", ["restarted"]),
        ("j/mix-1", "started unwound", ["cut-short"]),
        ("j/sleep-1", "started unwound", []),
        ("j/sleep-1", "started", ["cut-short"]),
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


@pytest.mark.parametrize(("published", "expected"), [(1, []), (4, ["stale-name"])])
def test_an_old_state_folder_may_lack_a_name_until_it_is_published_again(published, expected):
    story = Story()
    story.record.injected.append(Injected(Fault(0, "restart-stale", "s", "old", 1), 2, 3))
    calls = [Call("publish", "n", 1, published, published + 0.5), Call("read", "n", 0, 5, 6)]
    story.record.outcomes.append(Outcome("j", "publish", 0, 0, 9, calls=calls))
    assert story.broken() == expected
