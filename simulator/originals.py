"""Which generation of each result a user is entitled to, and when it may fairly be lost."""

from __future__ import annotations

from collections.abc import Callable, Iterable, Sequence
from functools import partial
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


class Rewrites:
    """The tasks with side effects that have come out differently. Each contradicts its original,
    and what came from that. But a held result stands if it had been read, or if the task is no
    writer and so may only have sent a query."""

    def __init__(self, world: World) -> None:
        self._world = world
        self._standing: dict[Task, set[Task]] = {}

    def note(self, task: Task) -> None:
        is_writer = bool(task.deed or (task.options and task.options.writes))
        standing = {
            each
            for client in self._world.clients
            for each in client.pins.tasks()
            if each.key in client.delivered or not is_writer
        }
        self._standing[task] = self._standing.get(task, standing) & standing - {task}

    def excuse(self, tasks: Sequence[Task]) -> bool:
        world = self._world
        held = {each for client in world.clients if client.alive for each in client.pins.tasks()}
        for rewritten, standing in self._standing.items():
            sound = {each for each in standing & held if _could_return(world, each)}
            if _leads_to(tasks, {rewritten}.__contains__, sound.__contains__):
                return True
        return False


def may_be_lost(world: World, tasks: Iterable[Task], is_unique: Callable[[Task], bool]) -> bool:
    """Only if one of their ancestors can't be made again the same, and nothing on the way to it
    has an original that could have returned."""
    return _leads_to(tasks, is_unique, partial(_could_return, world))


def _leads_to(
    tasks: Iterable[Task], is_sought: Callable[[Task], bool], stands: Callable[[Task], bool]
) -> bool:
    stack = list(tasks)
    reached = set(stack)
    while stack:
        if stands(task := stack.pop()):
            continue
        if is_sought(task):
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
