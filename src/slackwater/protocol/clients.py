"""The link between a client and the scheduler."""

from __future__ import annotations

from typing import Any

from slackwater.protocol.base import Failure, Message, Output, Ping, Record, Rejected


class ClientHello(Message):
    session: int  # random, SESSION_BITS wide, not 0
    user: str
    superseded: list[int] = []  # scheduler instances that this client has seen replaced


class ClientWelcome(Message):
    """If `seq` is below what the client has had acknowledged, its work here is gone."""

    instance: int
    seq: int  # the last Change applied; later ones must be sent again, in order
    versions: list[dict[str, str]]  # the scheduler's, then each distinct set among the workers
    dashboard_port: int = 0


class Options(Record):
    priority: int = 0  # higher runs first, within one session
    retries: int = 0
    workers: list[str] = []  # names, addresses or hosts
    allow_other_workers: bool = False
    urgent: bool = False  # goes ahead of a worker's queue
    team: tuple[int, int] | None = None  # (r, K): prefers the r-th of K equal parts of the cluster


class Literal(Record):
    """Marks a task whose result the client supplied. The scheduler keeps it on disk.

    Up to EMBEDDED_LITERAL_BYTES, the serialised value is the task's payload. A larger one
    has an empty payload, and is `Put` to the scheduler before its batch is submitted.
    """

    size: int
    checksum: int


class TaskSpec(Record):
    key: int  # lower keys run first, so clients number a graph depth-first
    name: str  # the user's key, as text
    group: int  # index into Submit.groups
    deps: list[int]  # distinct keys, each held by this session or earlier in this batch
    payload: bytes  # opened only by a task process
    uses: int = 0  # how many tasks of the whole graph take this result, where that is known
    steps: int = 1  # how many of the user's tasks are fused into this one
    options: Options | None = None
    literal: Literal | None = None
    divided: bool = False  # each task that takes this result only cuts a piece out of it
    sections: list[int] = []  # makes it an exchange: result key + i is sections[i] of all its deps


class Change(Message):
    """Numbered from 1, applied once and in order, and on disk before it is acknowledged."""

    seq: int


class Submit(Change):
    """One batch of a job. Batches run as they arrive, and a task lives while it is held."""

    job: int  # numbered by the client; job 0 gathers its `submit` and `map` calls
    job_name: str
    job_steps: int  # user tasks in the whole job; 0 if it is open-ended
    groups: list[str]  # names shared by similar tasks, whose time, size and needs are learnt
    tasks: list[TaskSpec]
    want: list[int]  # hold these, and report their end with Finished or Failed
    hold: list[int] = []  # hold these silently, for later batches or a Collect
    release: list[int] = []  # then let go of these


class Want(Change):
    """Holds keys that already exist, such as published ones, and reports their end."""

    keys: list[int]


class Release(Change):
    """Ends this session's hold. Holds are a set, not a count. Unneeded tasks are stopped."""

    keys: list[int]


class Cancel(Change):
    """Fails these keys and their unfinished dependents, stopping any that are running."""

    keys: list[int]


class Detach(Change):
    """Runs these keys to their end even if they are released or the client leaves."""

    keys: list[int]


class Publish(Change):
    """Holds keys under a name, beyond this session. The `datasets` question lists them."""

    name: str
    keys: list[int]
    description: bytes  # opened only by clients
    override: bool = True  # or else it does nothing if the name is taken


class Unpublish(Change):
    name: str


class UploadFile(Change):
    name: str
    content: bytes


class Collect(Message):
    """Asks for results. Answered once all are ready together, or as soon as one fails.

    A `final` answer is the moment of delivery: those results are never silently recomputed as
    something else. A Collect is forgotten on disconnection, and by one of the same `request`
    with no keys.
    """

    request: int
    keys: list[int]
    fetched: int = 0  # `basis_of` the checksums of an earlier answer, whose values are all in hand


class Delivered(Message):
    """After a reconnection: (key, checksum) of what was collected and is still held.

    A restarted scheduler may have lost its last moments, but what a user has seen stands.
    """

    results: list[tuple[int, int]]


class Ask(Message):
    """A question or an operator's order; `core.scheduler.questions` has the verbs."""

    request: int
    verb: str
    arguments: dict[str, Any] = {}


class Goodbye(Message):
    """Releases everything that the session holds, with no grace period."""


class Ack(Message):
    seq: int


class Finished(Message):
    """Sent again, like Failed, for every ended wanted key after a reconnection."""

    keys: list[int]


class Failed(Message):
    keys: list[int]
    failure: Failure


class JobFailed(Message):
    """The first failure in a job other than job 0, whether or not that task is held."""

    job: int
    failure: Failure


class Value(Record):
    key: int
    size: int
    checksum: int
    data: bytes | None  # or else Get it from `source`; failing that, from the scheduler
    source: str  # "host:port", or "" for the scheduler


class Collected(Message):
    """If no Get of a value works, Collect again: it will have been moved or recomputed."""

    request: int
    values: list[Value]
    more: bool = False  # further values follow in another message
    failure: Failure | None = None
    final: bool = True  # or else fetch the values, and Collect again before showing them


class Answer(Message):
    request: int
    value: Any = None
    error: str = ""


FromClient = (
    ClientHello | Submit | Want | Release | Cancel | Detach | Publish | Unpublish | UploadFile
) | (Collect | Delivered | Ask | Goodbye | Ping)
ToClient = (ClientWelcome | Rejected | Ack | Finished | Failed | JobFailed) | (
    Collected | Answer | Output | Ping
)
