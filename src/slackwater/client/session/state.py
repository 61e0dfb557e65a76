"""Everything that a client has said under one session number, until it is answered.

Users' threads post to one queue, and the link's thread numbers and sends what it finds there.
Dropped futures go through the same queue, so a release never overtakes a task that needs the
key. A few tiny results may linger, so that releasing them does not delay the next task. The
session does no I/O, and lasts across connections.
"""

from __future__ import annotations

import itertools
import os
import secrets
import threading
import time
import weakref
from collections import deque
from collections.abc import Callable, Hashable, Sequence
from concurrent.futures import CancelledError
from contextlib import suppress
from itertools import islice
from typing import Any, ClassVar

from msgspec.structs import replace

from slackwater.client.errors import ClusterError, ClusterFull, LimitExceeded, as_exception
from slackwater.client.replies import Bell, Reply, locked, wait_until
from slackwater.client.session.holds import Hold, Holds, Lease
from slackwater.client.session.job_numbers import JobNumbers
from slackwater.client.session.outgoing import UNNUMBERED, Outgoing, Uploads, pieces, size_of
from slackwater.client.session.refusals import Refusals
from slackwater.client.session.repeats import Repeats
from slackwater.config.limits import KIB, MIB
from slackwater.protocol.base import COUNTER_BITS, SESSION_BITS, Failure, Message, Ping
from slackwater.protocol.clients import (
    Ack,
    Answer,
    Ask,
    Change,
    ClientHello,
    CloseJob,
    Collect,
    Collected,
    Confirmed,
    Delivered,
    Failed,
    Finished,
    JobFailed,
    Lost,
    Refused,
    Release,
    Retried,
    Retry,
    SeenFinished,
    Settle,
    Stalled,
    Submit,
    Unseen,
    Want,
)
from slackwater.protocol.coordination import Coordinate, HeldLease, Process, Step, receipt_number
from slackwater.protocol.kits import SAME_KIT
from slackwater.protocol.parts import PART_BYTES, in_parts
from slackwater.system import listings

WINDOW_BYTES = 32 * MIB  # a thread that would leave more than this unacknowledged waits
FRAME_BYTES = 512 * KIB  # a frame takes no further message past this
KEY_BYTES = 9
UPLOADS_AT_ONCE = 64  # messages whose literals are Put together, so that disk syncs are shared
MOST_LINGERING = 64


class Session:
    _all: ClassVar[list[weakref.ref[Session]]] = []

    def __init__(self, wake: Callable[[], None]) -> None:
        self._all.append(weakref.ref(self, self._all.remove))
        self.number = 1 + secrets.randbelow((1 << SESSION_BITS) - 1)
        self._refusals = Refusals()  # only the link's thread changes it
        self.holds = Holds(self._post_dropped, self._refusals)
        self.error: Exception | None = None  # why it ended
        self.latest_job = 0
        self.logs: dict[str, int] = {}  # see Options; replaced, never changed
        self.next_id = self.number << COUNTER_BITS
        self.last_id = self.next_id + (1 << COUNTER_BITS) - 1
        self.unsettled: set[int] = set()  # receipts that are in use; shared with its successors
        self.leases: dict[int, HeldLease] = {}  # those of them that are leases; shared likewise
        self.repeats = Repeats()
        self.jobs = JobNumbers()
        self._former: list[int] = []
        self._wake, self._pid = wake, os.getpid()
        self._posted: deque[Outgoing | Hold] = deque()
        self.lingering: deque[Hold] = deque()  # dropped, and not yet posted
        self._lock = threading.Lock()
        self._room = Bell()
        self._unacknowledged_bytes = 0
        self._stall = ""  # why the scheduler can acknowledge nothing, while it can't
        self._numbers = itertools.count(1)
        # Only the link's thread touches the rest.
        self._seq = 0
        self._acknowledged = 0
        self._unacknowledged: deque[Outgoing] = deque()
        self._requests: dict[int, Outgoing] = {}
        self._unsent: deque[Outgoing] = deque()
        self._sent_kit = b""  # the last on the present connection
        self._collected: set[int] = set()  # a graph's outputs, until they are released

    # For any thread.

    def check(self) -> None:
        if self.error is not None:
            raise as_exception(self.error)

    @locked
    def reserve(self, count: int) -> int:
        first = self.next_id
        if first + count > self.last_id:
            raise LimitExceeded(f"one client can number {1 << COUNTER_BITS:,} tasks in all")
        self.next_id += count
        return first

    def send(
        self,
        change: Change,
        uploads: Uploads = (),
        reply: Reply[None] | None = None,
        copied: int = 0,
    ) -> None:
        """Queues an UNNUMBERED change. `reply` is set once the scheduler has it on disk.

        `copied` counts the bytes of its uploads that nothing else keeps alive.
        """
        size = size_of(change) + copied
        wait_until(lambda: self._take_room(size), [self._room], None)
        self._post(Outgoing(change, size, reply, uploads))

    @locked
    def _take_room(self, size: int) -> bool:
        if self._unacknowledged_bytes > WINDOW_BYTES and self.error is None:
            if self._stall:
                raise ClusterFull(self._stall)
            return False
        self._unacknowledged_bytes += size
        return True

    @locked
    def _give_room(self, size: int, stall: str = "") -> None:
        self._unacknowledged_bytes -= size
        self._stall = stall
        self._room.ring()

    def commit(self, change: Change, uploads: Uploads = ()) -> None:
        reply: Reply[None] = Reply()
        self.send(change, uploads, reply)
        reply.result()

    def has_acknowledged(self, change: Change) -> bool:
        return UNNUMBERED < change.seq <= self._acknowledged

    def want(self, outputs: Sequence[tuple[Hashable, int]]) -> list[Lease]:
        """Holds keys that something else is keeping alive."""
        ids = [id for _, id in outputs]
        leases = self.holds.lease(ids)
        for piece in pieces(ids):
            self.commit(Want(UNNUMBERED, piece))
        self.holds.name((key for key, _ in outputs), leases)
        return leases

    def borrow(self, id: int) -> Lease:
        """Holds a key that this or any other client in this process has a future for."""
        if (lease := self.holds.with_id(id)) is not None:
            return lease
        for reference in list(self._all):
            if (other := reference()) and (lease := other.holds.with_id(id)) is not None:
                if other._pid == self._pid:  # a fork has no thread that would send it
                    other.commit(Release(UNNUMBERED, []))  # so that its Submit has arrived
                return self.want([(lease.hold.keys[0], id)])[0]
        raise CancelledError("a future among the inputs has been released")

    def release(self, ids: list[int]) -> None:
        """Never waits or raises, so that it can clean up after any error."""
        for piece in pieces(ids):
            self._posted.append(Outgoing(Release(UNNUMBERED, piece), 0))
        self._wake()

    def pose(self, verb: str, arguments: dict[str, Any]) -> Reply[Any]:
        question = Ask(next(self._numbers), verb, arguments)
        reply: Reply[Any] = Reply()
        self._post(Outgoing(question, size_of(question), reply))
        return reply

    def ask(self, verb: str, arguments: dict[str, Any], timeout: float | None = None) -> Any:
        reply = self.pose(verb, arguments)
        try:
            return reply.result(timeout)
        except TimeoutError:
            raise TimeoutError(f"the scheduler did not answer {verb!r} in {timeout} s") from None

    def coordinate(
        self,
        step: Step,
        seconds: float | None,
        note: Callable[[int], object] = lambda _: None,
    ) -> tuple[int, Reply[Any]]:
        """`note` is given the receipt's number before anything is sent."""
        request = Coordinate(next(self._numbers), step, seconds)
        note(receipt := receipt_number(self.number, request.request))
        self.unsettled.add(receipt)
        reply: Reply[Any] = Reply()
        deadline = None if seconds is None else time.monotonic() + seconds
        self._post(Outgoing(request, size_of(request), reply, deadline=deadline))
        return request.request, reply

    def settle(self, receipt: int, undo: bool) -> None:
        """Never waits or raises. The step is not sent again after this."""
        self._posted.append(Outgoing(Settle(UNNUMBERED, receipt, undo), 0))
        self._wake()

    def collect(self, ids: list[int], fetched: int) -> tuple[int, Reply[Collected]]:
        request = Collect(next(self._numbers), ids, fetched)
        reply: Reply[Collected] = Reply()
        self._post(Outgoing(request, size_of(request), reply))
        return request.request, reply

    def abandon(self, request: int) -> None:
        self._posted.append(Outgoing(Collect(request, []), 0))
        self._wake()

    def stop_lingering(self) -> None:
        with suppress(IndexError):  # another thread may be taking them too
            while self.lingering:
                self._posted.append(self.lingering.popleft())

    def _post(self, item: Outgoing) -> None:
        if type(item.message) not in (Submit, Collect):  # anything else may look at what is held
            self.repeats.forget(older_than=0)
            self.stop_lingering()
        self._posted.append(item)
        self.check()  # after the append: either `end` finds the item, or this finds the error
        self._wake()

    def _post_dropped(self, hold: Hold) -> None:
        lingers = hold.is_tiny and len(self.lingering) < MOST_LINGERING
        (self.lingering if lingers else self._posted).append(hold)
        if not lingers or len(self.lingering) == 1:
            self._wake()

    # For the link's thread.

    def hello(self, user: str, superseded: list[int], process: Process) -> ClientHello:
        held = [*self.unsettled], self.leases.copy()
        return ClientHello(
            self.number, user, superseded, process, self._former, *held, sent=self._seq
        )

    def successor(self, was_known: bool) -> Session:
        """Takes over its locks. Unless it `was_known`, its number is another client's."""
        session = Session(self._wake)
        if was_known:
            session._former, session.unsettled = [*self._former, self.number], self.unsettled
            session.leases = self.leases
        return session

    def resume(self, seq: int) -> bool:
        """Starts on a new connection. False if the scheduler's record is not this session's."""
        if not self._acknowledged <= seq <= self._seq:
            return False
        unheard = list(self._unacknowledged)[seq - self._acknowledged :]  # the rest await an Ack
        if any(isinstance(item.message, Retry) for item in self._unacknowledged):
            self.holds.revive(self.holds.reported())  # since `Retried` may have been lost
        releasing = [each for item in self._unacknowledged for each in item.seen]
        seen = [Delivered(piece) for piece in pieces(self.holds.delivered() + releasing)]
        reminders = [Outgoing(message, size_of(message)) for message in seen]
        finished = [*self.holds.finished(), *self._collected]
        finished += [id for item in unheard for id in item.finished]
        news = [Outgoing(each, size_of(each)) for each in map(SeenFinished, pieces(finished))]
        self._unsent = deque([*news, *unheard, *reminders, *self._requests.values()])
        self._sent_kit = b""
        for item in self._unsent:
            item.uploaded = False
            item.values = []
        return True

    def next_frame(self) -> list[Message]:
        """The next messages to send, stopping short of one whose uploads are still to be Put."""
        self._admit()
        frame: list[Message] = []
        size, awaited = 0, False
        while self._unsent and size < FRAME_BYTES and self._unsent[0].is_sendable:
            item = self._unsent.popleft()
            if item.deadline is not None and isinstance(item.message, Coordinate):
                item.message.seconds = max(item.deadline - time.monotonic(), 0.0)
            if item.size > PART_BYTES and not isinstance(item.message, Change):
                self._unsent.extendleft(
                    Outgoing(part, PART_BYTES) for part in reversed([*in_parts(item.message)])
                )
                continue
            frame.append(self._shortened(item.message))
            size += item.size or KEY_BYTES * len(getattr(item.message, "keys", ()))
            awaited |= item.reply is not None and isinstance(item.message, Change)
        return [*frame, Ping()] if awaited else frame

    def _shortened(self, message: Message) -> Message:
        """A kit may have many times the bytes of a batch, so a connection carries it once."""
        if isinstance(message, Submit) and message.kit:
            if message.kit == self._sent_kit:
                return replace(message, kit=SAME_KIT)
            self._sent_kit = message.kit
        return message

    def next_uploads(self) -> list[Outgoing]:
        return [item for item in islice(self._unsent, UPLOADS_AT_ONCE) if not item.is_sendable]

    def refuse(self, item: Outgoing, failure: Failure | Exception) -> None:
        """Gives up on a change. Its number goes to a harmless one, in case it is sent again."""
        change = item.message
        assert isinstance(change, Change)
        item.message, item.uploads = Release(change.seq, getattr(change, "release", [])), ()
        if isinstance(change, Submit):
            self._refusals.add(change, failure, (each.message for each in self._unacknowledged))
            self._fail_batch(change, change.want, failure)
            for each in [*self._unacknowledged, *self._requests.values()]:
                self._refuse_if_doomed(each)
        if item.reply is not None:
            item.reply.set_exception(as_exception(failure))
            item.reply = None

    def handle(self, message: Message) -> None:
        if isinstance(message, Finished | Collected | Failed):
            listings.outdate()
        if isinstance(message, Ack):
            self._acknowledge(message.seq)
        elif isinstance(message, Finished):
            self.holds.report_finished(message.keys)
        elif isinstance(message, Collected):
            self._on_collected(message)
        elif isinstance(message, Failed):
            failure = self._refusals.explain(message.keys, message.failure)
            self.holds.report_failed(message.keys, failure)
        elif isinstance(message, Retried):
            self.holds.revive(message.keys)
        elif isinstance(message, Lost):
            unseen = pieces(self.holds.take_back(message.keys))
            answers = (Unseen(message.number, piece) for piece in unseen)
            self._unsent.extendleft(Outgoing(each, size_of(each)) for each in answers)
            self._wake()
        elif isinstance(message, JobFailed):
            self.jobs.fail(message.job, message.failure)
        elif isinstance(message, CloseJob):
            self.jobs.close(message.job)
            self._unsent.appendleft(Outgoing(message, 0))  # its canceller waits for this
            self._wake()
        elif isinstance(message, Refused):
            self._on_refused(message)
        elif isinstance(message, Stalled):
            self._on_stalled(message)
        elif isinstance(message, Answer) and (item := self._requests.pop(message.request, None)):
            assert item.reply is not None
            if message.error:
                kind = ClusterFull if message.is_full else ClusterError
                item.reply.set_exception(kind(message.error))
            else:
                item.reply.set_result(message.value)

    def end(self, error: Exception) -> None:
        """Fails every future, and everything that is waiting or will be posted."""
        self.error = error
        self._room.ring()
        self._admit()
        for item in [*self._unacknowledged, *self._requests.values()]:
            if item.reply is not None:
                item.reply.set_exception(as_exception(error))
        for queue in (self._unacknowledged, self._requests, self._unsent):
            queue.clear()
        self.holds.end_all(error)

    def _admit(self) -> None:
        dropped: list[Hold] = []
        for _ in range(len(self._posted)):
            item = self._posted.popleft()
            if isinstance(item, Hold):
                dropped.append(item)
            else:
                self._admit_dropped(dropped)
                self._enqueue(item)
        self._admit_dropped(dropped)

    def _admit_dropped(self, dropped: list[Hold]) -> None:
        if dropped:
            checksums = {hold.id: hold.checksum for hold in dropped if hold.checksum}
            ended = {hold.id for hold in dropped if hold.has_finished}
            for piece in pieces(self.holds.forget(dropped)):
                seen = [(id, checksums[id]) for id in piece if id in checksums]
                finished = [id for id in piece if id in ended]
                self._enqueue(Outgoing(Release(UNNUMBERED, piece), 0, seen=seen, finished=finished))
            dropped.clear()

    def _enqueue(self, item: Outgoing) -> None:
        match item.message:
            case Change() as change:
                change.seq = self._seq = self._seq + 1
                self._unacknowledged.append(item)
                self._refusals.follow(change)
                if isinstance(change, Release) and self._collected:
                    item.finished += self._collected.intersection(change.keys)
                    self._collected.difference_update(change.keys)
                if isinstance(change, Settle):
                    self._give_up(change.receipt - receipt_number(self.number, 0))
            case Collect(request, []):
                self._requests.pop(request, None)
            case Collect(request) | Ask(request) | Coordinate(request):
                self._requests[request] = item
        self._unsent.append(item)
        if item.reply is not None:
            self._refuse_if_doomed(item)

    def _give_up(self, request: int) -> None:
        """It may be waiting for a connection, and must not take effect now that it has raised."""
        if (item := self._requests.pop(request, None)) is not None:
            self._unsent = deque(each for each in self._unsent if each is not item)

    def _acknowledge(self, seq: int) -> None:
        size = 0
        while self._acknowledged < seq:
            item = self._unacknowledged.popleft()
            self._acknowledged += 1
            size += item.size
            if item.reply is not None:
                item.reply.set_result(None)
        self._give_room(size)

    def _on_refused(self, refusal: Refused) -> None:
        if refusal.seq > self._acknowledged:
            item = self._unacknowledged[refusal.seq - self._acknowledged - 1]
            if refusal.keys is None:
                self.refuse(item, refusal.failure)
            else:
                self._fail_batch(item.message, refusal.keys, refusal.failure)
        self._unsent.append(Outgoing(Confirmed(refusal.seq), 0))
        self._wake()

    def _fail_batch(self, change: Message, wanted: list[int], failure: Failure | Exception) -> None:
        self.holds.end(wanted, failure)
        if isinstance(change, Submit) and isinstance(failure, Failure):
            self.jobs.fail(change.job, failure)

    def _refuse_if_doomed(self, item: Outgoing) -> None:
        """The scheduler would take a refused task for a released one, and pass over it."""
        if (reason := self._refusals.against(item.message)) is None:
            return
        if isinstance(item.message, Collect | Coordinate):
            assert item.reply is not None
            self._give_up(item.message.request)
            item.reply.set_exception(as_exception(reason))
        else:
            self.refuse(item, reason)

    def _on_stalled(self, stalled: Stalled) -> None:
        """Nothing is left to wait on a disk that may never work again."""
        text = f"{stalled.reason}; what it has been sent takes effect only if that is put right"
        requests = [self._requests.pop(number, None) for number in stalled.requests]
        for item in [*self._unacknowledged, *requests]:
            if item is not None and item.reply is not None:
                item.reply.set_exception(ClusterFull(text))
                item.reply = None
        self._give_room(0, stall=text)

    def _on_collected(self, message: Collected) -> None:
        item = self._requests.get(message.request)
        if item is None:
            return
        item.values += message.values
        if message.failure is not None or not message.more:
            del self._requests[message.request]
            message.values = item.values
            if message.failure is None and message.final:
                self._collected.update(self.holds.deliver(item.values))
            assert item.reply is not None
            item.reply.set_result(message)
