"""Clean seeds say nothing about a mechanism that they never reach."""

from collections import Counter

from simulator import Client, chaos
from slackwater.core.scheduler.placement.dispatch import Placement
from slackwater.core.scheduler.tasks.exchanges import Exchanges
from slackwater.core.scheduler.tasks.failures import Failures
from slackwater.core.scheduler.tasks.generations import Generations
from slackwater.core.scheduler.tasks.lifecycle import Lifecycle
from slackwater.core.scheduler.tasks.transitions import Transitions
from slackwater.core.scheduler.workers.recovery import Recovery
from slackwater.core.worker.machine import WorkerMachine
from slackwater.core.worker.spilling import Spilling
from slackwater.core.worker.store import Store
from slackwater.core.worker.tasks import Tasks


def has_hint_for_a_freed_result(recovery):
    held = {held.key for worker, held in recovery._claims._postponed if worker.alive}
    results = (recovery._cluster.result(key) for key, *_ in recovery.hints if key not in held)
    return any(result and not result.checksum for result in results)


MECHANISMS = {
    "a result written ahead": (
        Spilling,
        "written",
        lambda spilling, copy, *_: copy.key in spilling.ahead,
    ),
    "a Run in outline": (Tasks, "accept", lambda _, run: run.bulk and not run.outline),
    "inputs read from disk": (Store, "put_on_disk", lambda *_: True),
    "an answer that is not final": (
        Client,
        "_take_reply",
        lambda _, reply: not getattr(reply, "final", True),
    ),
    "a hint after a restart": (Recovery, "_end", has_hint_for_a_freed_result),
    "a paused worker's backlog": (
        Placement,
        "closed",
        lambda placement, worker: worker.worth_waiting_for and placement._backlogs[worker].queues,
    ),
    "a task seen through a pause": (WorkerMachine, "_hand_back", lambda _, keep=0: keep),
    "a new generation": (Generations, "_replace", lambda *_: True),
    "a copy out of reach": (Lifecycle, "remake", lambda *_: True),
    "a result saved in place of its lineage": (Lifecycle, "save", lambda *_: True),
    "an exchange that loses a block": (Exchanges, "lose", lambda *_: True),
    "a gang that starts": (Transitions, "book", lambda _, task: task.in_gang),
    "an original that returns": (Failures, "clear", lambda *_: True),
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
