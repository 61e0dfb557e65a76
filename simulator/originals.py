"""Which generation of each result a user is entitled to, and when it may fairly be lost."""

from __future__ import annotations

from collections.abc import Callable, Iterable
from typing import TYPE_CHECKING

from simulator.clock import Violation
from simulator.work import Task, Work
from slackwater.protocol import clients as link

if TYPE_CHECKING:
    from simulator.worker import Worker
    from simulator.world import World


class Pins:
    """The finished results that one client holds or has published. None may be undone or mixed,
    unless its task is marked `repeatable`."""

    def __init__(self, work: Work) -> None:
        self.announced: dict[int, int] = {}  # checksums, as the scheduler said Finished
        self._work = work
        self._pinned: dict[int, int] = {}
        self._published: set[int] = set()

    def sent(self, change: link.Change) -> None:
        match change:
            case link.Publish():
                self._published = set(change.keys)
            case link.Unpublish():
                self._published = set()
            case link.Release():
                self._unpin(set(change.keys) - self._published)
            case link.Cancel():
                self._unpin(change.keys)
            case link.Reset():
                self._pinned.clear()

    def heard(self, message: link.ToClient, held: dict[int, Task]) -> None:
        if isinstance(message, link.Finished):
            for key in message.keys:
                if key in held and not held[key].is_repeatable and self.announced.get(key, 0) > 0:
                    self._pinned.setdefault(key, self.announced[key])
        elif isinstance(message, link.Failed):
            self._unpin(message.keys)

    def tasks(self) -> list[Task]:
        return [self._work.tasks[key] for key in self._pinned]

    def check(self, delivered: dict[int, int]) -> None:
        """`delivered` has the checksums of all that its answers so far were made from."""
        seen = dict(delivered)
        for key, checksum in self._pinned.items():
            try:
                self._work.check_answer(task := self._work.tasks[key], checksum, seen)
            except Violation as mixed:
                raise Violation(f"rule 2: {task} was undone while held ({mixed})") from None

    def _unpin(self, keys: Iterable[int]) -> None:
        for key in keys:
            self._pinned.pop(key, None)


class Blockades:
    """The results that no readable worker had, while one that did was blocked past its timeout."""

    def __init__(self, world: World) -> None:
        self._world = world
        self._since: dict[Worker, float] = {}
        self._overdue: set[int] = set()

    def began(self, worker: Worker) -> None:
        since = self._since[worker] = self._world.clock.now
        self._world.after(self._world.settings.holder_timeout, self._look, worker, since)

    def excuse(self, tasks: Iterable[Task]) -> bool:
        stack = list(tasks)
        reached = set(stack)
        while stack:
            stack += (new := set(stack.pop().deps) - reached)
            reached |= new
        return any(each.key in self._overdue for each in reached)

    def _look(self, worker: Worker, since: float) -> None:
        if worker.alive and worker.blocked and self._since[worker] == since:
            readable = (e for e in self._world.workers.values() if e.alive and not e.blocked)
            elsewhere = (each.watch.on_record for each in readable)
            self._overdue |= set(worker.watch.on_record).difference(*elsewhere)
            self._world.after(self._world.pace.heartbeat, self._look, worker, since)


def may_be_lost(world: World, tasks: Iterable[Task], is_unique: Callable[[Task], bool]) -> bool:
    """Only if one of their ancestors can't be made again the same, and nothing on the way to it
    has an original that could have returned."""
    stack = list(tasks)
    reached = set(stack)
    while stack:
        if _could_return(world, task := stack.pop()):
            continue
        if is_unique(task):
            return True
        stack += [dep for dep in task.deps if dep not in reached]
        reached.update(task.deps)
    return False


def _could_return(world: World, task: Task) -> bool:
    """Whether a living worker has had a good copy all along, of which a scheduler was told."""
    result = world.scheduler.machine.cluster.result(task.key)
    return result is not None and any(
        worker.alive and worker.watch.has_original(task.key, result.checksum)
        for worker in world.workers.values()
    )
