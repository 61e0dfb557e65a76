"""What a driver tells the scheduler's machine, and what the machine has it do."""

from __future__ import annotations

from collections.abc import Collection, Iterable, Sequence
from dataclasses import dataclass, field
from typing import Any, Generic, TypeVar

from slackwater.core.scheduler.base.leases import Missing
from slackwater.core.state.stored import Row
from slackwater.protocol import clients, workers
from slackwater.protocol.base import Message
from slackwater.protocol.coordination import Process
from slackwater.protocol.history import JobRecord
from slackwater.protocol.plugins import LastWords
from slackwater.protocol.store import Errand, Object
from slackwater.protocol.views import Standbys

T = TypeVar("T")
Link = Any  # hashable: whatever the driver uses for one connection


class Event(Generic[T]):
    """`handle` returns a T for it. Only Inspect returns anything."""

    __slots__ = ()


@dataclass(slots=True)
class Replay(Event[None]):
    """A standby has stored these further writes of its leader's."""

    rows: Iterable[Row]


@dataclass(slots=True)
class Lead(Event[None]):
    """Ends the replay."""

    instance: int = 1  # the time, so that a successor's is greater
    hints: list[workers.Made] = field(default_factory=list)  # what `Ready.recent` last gave
    certificate: bytes = b""
    versions: dict[str, str] = field(default_factory=dict)
    dashboard_port: int = 0
    replicated: bool = False  # it has, or may have, standbys
    refused: list[str] = field(default_factory=list)  # see `culprits`
    porter_bytes: int = 0  # see UseStore
    is_restored: bool = False  # its operator has marked the state folder as a backup
    users_key: str = field(default="", repr=False)  # random, for a state folder that has none


@dataclass(slots=True)
class WorkerSpoke(Event[None]):
    link: Link
    messages: list[workers.FromWorker]


@dataclass(slots=True)
class WorkersSpoke(Event[None]):
    """Stands for a WorkerSpoke from each."""

    spoke: list[tuple[Link, list[workers.FromWorker]]]


@dataclass(slots=True)
class WorkerExited(Event[None]):
    words: LastWords


@dataclass(slots=True)
class ClientSpoke(Event[None]):
    link: Link
    messages: list[clients.FromClient]
    ticket: int = 0  # of the token that the link proved, or 0 for the cluster's own
    token: str = field(default="", repr=False)


@dataclass(slots=True)
class Closed(Event[None]):
    link: Link
    by_own_fault: bool = False  # the driver lost it, so its worker is silent until it calls again


@dataclass(slots=True)
class Tick(Event[None]):
    """Due about every TICK_SECONDS."""

    heard: Collection[Link] = ()  # whose workers are not silent, though no report may have come
    late: float = 0.0  # seconds, for which this tick or a report has waited
    last_took: float = 0.0  # seconds that the previous tick took to handle
    is_deaf: bool = False  # the driver is behind with some links, so silence means nothing now
    busy: float = 0.0  # the share of the time since the last that went on reports and `ready`


@dataclass(slots=True)
class Written(Event[None]):
    """This write, and all before it, would now survive any fault that the cluster claims to."""

    number: int


@dataclass(slots=True)
class DiskState(Event[None]):
    free: int  # bytes
    error: str  # why writes to its own disk are failing, or ""
    doubt: str = ""  # why another scheduler may be leading


@dataclass(slots=True)
class StandbyState(Event[None]):
    standbys: Standbys
    wants_write: bool = False  # even an empty one


@dataclass(slots=True)
class Source:
    """Where the scheduler can read a result: `data`, or else its own file, or else a holder."""

    size: int
    data: bytes | None
    literal: bool
    holders: Sequence[str]  # addresses
    stored: Object | None = None
    batch: int | None = None  # whose facts in the journal have it, if it is shelved


@dataclass(slots=True)
class Inspect(Event[Any]):
    """An operator's question that can be answered at once."""

    verb: str
    arguments: dict[str, Any]


@dataclass(slots=True)
class ClientBusy(Event[None]):
    """Its link has been given up for its silence, but its process is still there."""

    session: int


@dataclass(slots=True)
class ProcessEnded(Event[None]):
    process: Process


@dataclass(slots=True)
class HolderUnreadable(Event[None]):
    address: str
    key: int


@dataclass(slots=True)
class Copied(Event[None]):
    """Answers one of `Ready.to_save`."""

    key: int
    whole: bool  # it is a literal's file now, checked and synced


@dataclass(slots=True)
class StoreAnswered(Event[None]):
    """Answers one of `Ready.store_errands`, or tells of a "read" for someone else."""

    errand: Errand
    error: str = ""
    differs: bool = False  # the store works, but lacks those bytes or has a later stamp


@dataclass(slots=True)
class LiteralDamaged(Event[None]):
    key: int


@dataclass(slots=True)
class LiteralMended(Event[None]):
    """One that had been given up has a whole file again."""

    key: int


@dataclass(slots=True)
class OwnCopy:
    """A result in the state folder: in its batch's rows on `shelf`, or else in a file."""

    key: int
    checksum: int
    batch: int
    shelf: int | None


@dataclass(slots=True)
class ReadBack(Event[None]):
    """Answers one of `Ready.to_read_back`."""

    key: int
    whole: bool


@dataclass(slots=True)
class Unshelved(Event[None]):
    """Answers one of `Ready.to_unshelve`."""

    copies: list[OwnCopy]
    found: dict[int, bytes]  # by key: those that were whole


@dataclass(slots=True)
class Write:
    """To be stored whole or not at all, after earlier ones, and reported with Written."""

    number: int
    rows: list[Row]


@dataclass(slots=True)
class Ready:
    """What the driver must do, in this order."""

    recent: bytes = (
        b""  # each a Made, as native 64-bit numbers. Note them where they outlive the process
    )
    mail: list[tuple[Link, list[Message]]] = field(default_factory=list)
    close: list[Link] = field(default_factory=list)  # each after its mail
    write: Write | None = None
    dead_literals: Sequence[int] = ()  # their files can go
    to_save: Sequence[tuple[int, int]] = ()  # keys and checksums to copy into the state folder
    to_read_back: Sequence[OwnCopy] = ()  # from the disk, whatever is remembered of them
    to_unshelve: Sequence[list[OwnCopy]] = ()  # each of one batch
    store_errands: Sequence[Errand] = ()
    refused_bytes: int = 0  # that the state folder's disk had no room for
    warnings: Sequence[str] = ()  # for the log
    job_news: Sequence[tuple[str, JobRecord]] = ()  # likewise
    listening: bool = False  # peers may connect, now that the folder knows of this scheduler
    replaced: bool = False  # another scheduler has taken over, so stop
    again_in: float | None = None  # seconds until `ready` is due again, whatever else happens
    backlog: float = 0.0  # seconds for which some worker has waited to be given work
    busy_workers: int = 0


@dataclass(slots=True)
class Dismissed(Event[None]):
    """This lost worker's lease has run out, as it said itself or as its process showed."""

    missing: Missing
    may_wake: bool = False  # it is only frozen


@dataclass(slots=True)
class Stopping(Event[Ready]):
    """Gives a last write. `ready` may not follow."""
