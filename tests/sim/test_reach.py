"""Clean seeds say nothing about a mechanism that they never reach."""

from collections import Counter

from simulator import Client, chaos
from slackwater.core.scheduler.lifecycle import Lifecycle
from slackwater.core.scheduler.membership import Membership
from slackwater.core.scheduler.outcomes import Outcomes
from slackwater.core.scheduler.placement import Placement
from slackwater.core.worker.machine import WorkerMachine
from slackwater.core.worker.spilling import Spilling
from slackwater.core.worker.store import Store


def has_hint_for_a_freed_result(members):
    held = {held.key for _, held in members._claims}
    tasks = (members._cluster.tasks.get(key) for key, _, _ in members.hints if key not in held)
    return any(task and not task.checksum for task in tasks)


MECHANISMS = {
    "a result written ahead": (
        Spilling,
        "written",
        lambda spilling, copy, _: copy.key in spilling.ahead,
    ),
    "a Run in outline": (Store, "reserve_heap", lambda *_: True),
    "inputs read from disk": (Store, "put_on_disk", lambda *_: True),
    "an answer that is not final": (
        Client,
        "_take_reply",
        lambda _, reply: not getattr(reply, "final", True),
    ),
    "a hint after a restart": (Membership, "end_recovery_if_ready", has_hint_for_a_freed_result),
    "a paused worker's backlog": (
        Placement,
        "closed",
        lambda placement, worker: worker.worth_waiting_for and placement._backlogs[worker].queues,
    ),
    "a task seen through a pause": (WorkerMachine, "_hand_back", lambda _, keep=0: keep),
    "a new generation": (Lifecycle, "_new_generation", lambda *_: True),
    "a copy out of reach": (Outcomes, "_lose", lambda *arguments: "reached" in arguments[-1]),
}


def test_random_seeds_reach_every_rare_mechanism(monkeypatch):
    reached = Counter()

    def spy(what, method, applies):
        def watched(*arguments, **named):
            reached[what] += bool(applies(*arguments, **named))
            return method(*arguments, **named)

        return watched

    for what, (owner, name, applies) in MECHANISMS.items():
        monkeypatch.setattr(owner, name, spy(what, getattr(owner, name), applies))
    for seed in range(500):
        chaos.run(chaos.build(seed))
        if not (missed := MECHANISMS.keys() - +reached):
            break
    assert not missed
