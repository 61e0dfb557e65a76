"""A user's program and its client. The program is a generator, resumed after every event."""

from __future__ import annotations

from collections import Counter, deque
from collections.abc import Callable, Generator, Iterable, Sequence
from functools import partial
from itertools import count
from typing import TYPE_CHECKING, Any, TypeVar

import msgspec

from simulator.clock import Action, Violation
from simulator.originals import Pins
from simulator.peer import Peer
from simulator.told import Told
from simulator.transfers import Transfer
from simulator.work import LEAST_SIZE, Habits, Task, checksum_of, tiny_bytes
from slackwater.config.limits import MAX_BATCH_TASKS
from slackwater.core.scheduler.clients.questions import INTERNAL_ERROR
from slackwater.protocol import clients as link
from slackwater.protocol.base import COUNTER_BITS, Cause, Failure, Ping, basis_of, session_of

if TYPE_CHECKING:
    from simulator.world import World

T = TypeVar("T")
Wait = Generator[None, None, T]
Program = Callable[["Client"], Wait[None]]
RETRY_SECONDS = 0.1
_PLAIN = Habits()


def _keys(tasks: Iterable[Task]) -> list[int]:
    return [task.key for task in tasks]


class Client(Peer):
    decoder = msgspec.msgpack.Decoder(list[link.ToClient])
    environment = ""
    ticket = 0  # of its token, unless that is the cluster's own

    def __init__(self, world: World, session: int, program: Program) -> None:
        super().__init__(world, f"client-{session}", world.host("clients"))
        self.session = session
        self.held: dict[int, Task] = {}
        self.ended: dict[int, Failure | None] = {}
        self.failures: Counter[Cause] = Counter()  # of collections, each with a good reason
        self.completed = False  # the program ran to its end
        self.told = Told(world.work)
        self.pins = Pins(world.work)
        self.answered_at = 0.0  # when a scheduler last sent it a Collected
        self.seen: dict[int, int] = {}  # the checksums of all that its answers were made from
        self._program = program(self)
        self._next_key = count(session << COUNTER_BITS)
        self._numbers = count(1)
        self._seq = self._acknowledged = 0
        self._unacknowledged: deque[link.Change] = deque()
        self._requests: dict[int, link.Collect | link.Ask] = {}
        self._replies: dict[int, link.Collected | link.Answer] = {}
        self.delivered: dict[int, int] = {}
        self._welcomed = False
        self._born = self._heard_at = self.clock.now
        self._overstayed = self._has_left = False
        self._releasing: dict[
            int, list[int]
        ] = {}  # keys that had finished, by unacknowledged change

    def task(
        self,
        group: str,
        deps: Iterable[Task] = (),
        size: int = LEAST_SIZE,
        seconds: float = 0.01,
        habits: Habits = _PLAIN,
        options: link.Options | None = None,
        literal: bool = False,
    ) -> Task:
        """Describes a task. Keys rise with each call, and lower keys run first."""
        key, inputs = next(self._next_key), tuple(dict.fromkeys(deps))
        size = max(size, LEAST_SIZE)
        return self.world.work.add(
            Task(key, group, inputs, size, seconds, habits, options, literal)
        )

    def submit(
        self, tasks: Sequence[Task], want: Iterable[Task], batch: int = MAX_BATCH_TASKS
    ) -> None:
        """Sends a job, whose outside inputs must be held. `want` is held until it is released."""
        job, wanted = next(self._numbers), set(want)
        steps = sum(task.habits.steps for task in tasks)
        uses = Counter(dep.key for task in tasks for dep in task.deps)
        last_use = {
            dep.key: place // batch for place, task in enumerate(tasks) for dep in task.deps
        }
        releases: dict[int, list[int]] = {}
        for number, start in enumerate(range(0, len(tasks), batch)):
            some = tasks[start : start + batch]
            groups = {name: at for at, name in enumerate(dict.fromkeys(t.group for t in some))}
            made = [part for task in some for part in task.parts or [task]]
            hold = [t.key for t in made if t not in wanted and last_use.get(t.key, 0) > number]
            for key in hold:
                releases.setdefault(last_use[key], []).append(key)
            specs = [self._spec(task, groups[task.group], uses[task.key]) for task in some]
            self.held.update((task.key, task) for task in some if task in wanted)
            kept, released = [t.key for t in some if t in wanted], releases.pop(number, [])
            self.change(
                link.Submit(0, job, "job", steps, list(groups), specs, kept, hold, released)
            )

    def release(self, tasks: Iterable[Task]) -> None:
        keys = _keys(tasks)
        self._note_finished(keys)
        for key in keys:
            self.held.pop(key, None)
            self.ended.pop(key, None)
        self.change(link.Release(0, keys))

    def borrow(self, tasks: Sequence[Task]) -> Wait[None]:
        """Holds those of another client's tasks that still exist."""
        self.change(link.Want(0, _keys(tasks)))
        yield from self.acknowledged()
        yield from self.ask("datasets")  # any failure is reported ahead of its answer
        self.held.update((task.key, task) for task in tasks)
        self.release([task for task in tasks if self.ended.get(task.key)])

    def cancel(self, tasks: Sequence[Task]) -> None:
        for task in tasks:
            task.excuse(Cause.CANCELLED)
        self.change(link.Cancel(0, _keys(tasks)))

    def retry(self, tasks: Sequence[Task]) -> Wait[None]:
        """Returns once it has heard which failures are taken back."""
        self.world.retried = True
        self.change(link.Retry(0, _keys(tasks)))
        yield from self.acknowledged()
        yield from self.ask("datasets")

    def reset(self) -> None:
        for task in self.world.work.tasks.values():
            if session_of(task.key) == self.session:
                task.excuse(Cause.CANCELLED)
        self._note_finished(self.ended)
        self.held.clear()
        self.ended.clear()
        self.change(link.Reset(0))

    def change(self, change: link.Change) -> None:
        """Numbers any change, and sends it until it is acknowledged."""
        change.seq = self._seq = self._seq + 1
        self._unacknowledged.append(change)
        self.told.sent(change)
        self.pins.sent(change)
        self._send([change])

    def until(self, condition: Callable[[], object]) -> Wait[None]:
        while not condition():
            yield

    def sleep(self, seconds: float) -> Wait[None]:
        rung: list[None] = []
        self.after(seconds, rung.append, None)
        yield from self.until(lambda: rung)

    def acknowledged(self) -> Wait[None]:
        yield from self.until(lambda: not self._unacknowledged)

    def wait(self, tasks: Iterable[Task]) -> Wait[None]:
        for task in tasks:
            while task.key not in self.ended:
                yield

    def ask(self, verb: str, **arguments: Any) -> Wait[link.Answer]:
        answer = yield from self._request(link.Ask(next(self._numbers), verb, arguments))
        assert isinstance(answer, link.Answer)
        return answer

    def replicate(self, tasks: Iterable[Task], copies: int | None = None) -> Wait[link.Answer]:
        return (yield from self.ask("replicate", keys=_keys(tasks), n=copies))

    def scatter(self, size: int) -> Wait[Task]:
        task = self.task("scattered", size=size, literal=True)
        self.submit([task], [task])
        yield from self.replicate([task], 2)
        return task

    def collect(self, tasks: Sequence[Task]) -> Wait[Failure | None]:
        """Fetches results and checks them. A failure without a good reason is a Violation."""
        work, in_hand = self.world.work, 0
        while True:
            request = link.Collect(next(self._numbers), _keys(tasks), in_hand)
            reply = yield from self._request(request)
            assert isinstance(reply, link.Collected)
            if (failure := reply.failure) is not None:
                if not self.world.may_fail(tasks, failure.cause):
                    raise Violation(f"promise 2: {self.name} got {failure} for no good reason")
                self.failures[failure.cause] += 1
                self.told.refused_values(_keys(tasks))
                return failure
            if _keys(tasks) != [value.key for value in reply.values]:
                raise Violation(f"promise 2: {self.name} was sent other keys than it collected")
            offered = basis_of(value.checksum for value in reply.values)
            for value in reply.values if offered != in_hand else ():
                if not (yield from self._get(value)):
                    yield from self.sleep(RETRY_SECONDS)
                    break
            else:
                if not reply.final:
                    in_hand = offered
                    continue
                for task, value in zip(tasks, reply.values, strict=True):
                    work.check_answer(task, value.checksum, self.seen)
                    self.delivered[task.key] = value.checksum
                self.pins.check(self.seen)
                return None

    def perform(self, action: Action, arguments: tuple[Any, ...]) -> None:
        action(*arguments)
        if self.alive and not self.completed:
            self.completed = next(self._program, True) is not None
        if self.completed and self._welcomed and not self._unacknowledged:
            self._leave()

    def heard(self) -> None:
        """The scheduler is hearing from this client, which may have been away for too long."""
        self._overstayed |= self.clock.now - self._heard_at >= self.world.settings.client_grace
        self._heard_at = self.clock.now

    def greet(self) -> None:
        assert self.socket is not None
        hello = link.ClientHello(self.session, self.name, sent=self._seq)
        hello.environment = self.environment
        self.socket.send([hello])

    def heartbeat(self) -> None:
        self._send([Ping()])

    def disconnected(self) -> None:
        self._welcomed = False

    def receive(self, messages: list[link.ToClient]) -> None:
        for message in messages:
            self.told.heard(message)
            self.pins.heard(message, self.held)
            if isinstance(message, link.Finished):
                self.world.reported(message.keys)
            match message:
                case link.ClientWelcome():
                    self._resume(message.seq)
                case link.Ack():
                    self._acknowledge(message.seq)
                case link.Finished():
                    self.ended.update(dict.fromkeys(message.keys))
                case link.Failed():
                    self.ended.update(dict.fromkeys(message.keys, message.failure))
                case link.Retried():
                    for key in message.keys:
                        self.ended.pop(key, None)
                case link.Refused():
                    self._refused(message)
                case link.Answer() if message.error.startswith(INTERNAL_ERROR):
                    raise Violation(message.error)
                case link.Collected() | link.Answer() if message.request in self._requests:
                    self._take_reply(message)

    def check_history(self) -> None:
        """An error is on record before it is told. A result may be missed, but only if a
        scheduler was lost and this client never came back to its successor."""
        cluster = self.world.scheduler.machine.cluster
        may_miss = (self._overstayed or not self._has_left) and cluster.started > self._born
        unheard = self._errors_sent_too_late()
        for job, outcome in self.told.outcomes():
            kept = cluster.past.job(self.session << COUNTER_BITS | job)
            state = kept.record.state if kept else "missing"
            if state == "failed" and job in unheard:
                continue
            is_missed = not kept or kept.record.finished < kept.record.tasks
            if state != outcome and not (outcome == "finished" and may_miss and is_missed):
                raise Violation(f"history: {self.name}'s job {job} {outcome}, but is {state}")

    def _errors_sent_too_late(self) -> set[int]:
        """Their jobs. No scheduler can tell whether a client died before or after it read one."""
        keys = set[int]()
        for message in self.socket.unread() if self.socket and not self._has_left else ():
            failure = getattr(message, "failure", None)
            if failure is None or failure.cause is Cause.CANCELLED:
                continue
            if isinstance(message, link.Failed):
                keys.update(message.keys)
            elif isinstance(message, link.Collected):
                keys.update(getattr(self._requests.get(message.request), "keys", ()))
        return self.told.jobs_of(keys)

    def _note_finished(self, keys: Iterable[int]) -> None:
        """Of those that its next change lets go."""
        self._releasing[self._seq + 1] = [key for key in keys if self.ended.get(key, 1) is None]

    def _refused(self, refusal: link.Refused) -> None:
        for change in self._unacknowledged:
            if change.seq == refusal.seq:
                keys = getattr(change, "want", []) if refusal.keys is None else refusal.keys
                self.ended.update(dict.fromkeys(keys, refusal.failure))
        self._send([link.Confirmed(refusal.seq)])

    def _take_reply(self, reply: link.Collected | link.Answer) -> None:
        earlier = self._replies.get(reply.request)
        if isinstance(reply, link.Collected) and isinstance(earlier, link.Collected):
            reply.values[:0] = earlier.values
        self._replies[reply.request] = reply
        if not (isinstance(reply, link.Collected) and reply.more):
            del self._requests[reply.request]

    def _resume(self, seq: int) -> None:
        if seq < self._acknowledged:
            if not self._overstayed:
                raise Violation(f"the scheduler forgot work that it had accepted from {self.name}")
            self._welcomed = True
            self._leave()
            return
        self._welcomed = True
        for request in self._requests:
            self._replies.pop(request, None)
        unheard = [change for change in self._unacknowledged if change.seq > seq]
        delivered = link.Delivered(list(self.delivered.items()))
        finished = link.SeenFinished([key for key, failure in self.ended.items() if not failure])
        finished.keys += [key for each in unheard for key in self._releasing.get(each.seq, ())]
        self._send([finished, *unheard, delivered, *self._requests.values()])

    def _acknowledge(self, seq: int) -> None:
        self._acknowledged = max(seq, self._acknowledged)
        while self._unacknowledged and self._unacknowledged[0].seq <= seq:
            change = self._unacknowledged.popleft()
            self._releasing.pop(change.seq, None)
            released = change.keys if isinstance(change, link.Release) else []
            for key in list(self.delivered) if isinstance(change, link.Reset) else released:
                if key not in self.held:
                    self.delivered.pop(key, None)

    def _leave(self) -> None:
        self._has_left = True
        self._send([link.Goodbye()])
        if self.socket is not None:
            self.socket.close()
        self.alive = False

    def _send(self, messages: Sequence[object]) -> None:
        if self.socket is not None and self._welcomed:
            self.socket.send(messages)

    def _request(self, request: link.Collect | link.Ask) -> Wait[link.Collected | link.Answer]:
        self._requests[request.request] = request
        self._send([request])
        yield from self.until(lambda: request.request not in self._requests)
        return self._replies.pop(request.request)

    def _get(self, value: link.Value) -> Wait[bool]:
        if value.data is not None:
            if checksum_of(value.data) != value.checksum:
                raise Violation(f"promise 2: {self.name} was sent wrong bytes for key {value.key}")
            return True
        for source in dict.fromkeys([value.source, ""]):
            outcome: list[bool] = []
            transfer = Transfer(
                self.world, self, self.host, value.key, value.checksum, outcome.append
            )
            transfer.start(source)
            yield from self.until(partial(len, outcome))
            if outcome[0]:
                return True
        return False

    @staticmethod
    def _spec(task: Task, group: int, uses: int) -> link.TaskSpec:
        name = f"{task.group}-{task.key & (1 << COUNTER_BITS) - 1}"
        literal = link.Literal(task.size, task.expected) if task.literal else None
        payload = (tiny_bytes(task, task.expected) if literal else None) or bytes(
            task.habits.payload
        )
        deps, steps = _keys(task.deps), task.habits.steps
        spec = link.TaskSpec(
            task.key, name, group, deps, payload, uses, steps, task.options, literal
        )
        spec.sections = list(task.sections)
        return spec
