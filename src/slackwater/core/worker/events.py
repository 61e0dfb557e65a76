"""What a driver tells a worker's state machine, besides the scheduler's messages."""

from __future__ import annotations

from enum import Enum, auto

from msgspec import Struct

from slackwater.core.worker.effects import Copy
from slackwater.core.worker.recorders import Recorders
from slackwater.core.worker.reports import Unrecorded
from slackwater.protocol.exchanges import SectionSizes
from slackwater.protocol.memory import FromGate
from slackwater.protocol.slots import FromSlot, Outcome
from slackwater.protocol.truces import Truce
from slackwater.protocol.workers import Awaited, ToWorker


class Found(Struct, gc=False):
    """What an earlier worker left in the spill file, newest first. It comes before all else."""

    copies: list[Copy]
    file_size: int
    unlisted: list[tuple[int, int]] = []  # starts and ends of those that there is no room to list
    recorders: Recorders = Recorders()
    reports: Unrecorded = Unrecorded()


class Connected(Struct, gc=False):
    """A new link to the scheduler is up. The next Ready has its greeting."""

    address: str  # at which peers reach this worker
    process: int
    versions: dict[str, str]


class Signal(Enum):
    DISCONNECTED = auto()  # the link to the scheduler has broken
    SUSPENDED = auto()  # the machine has been, and its clock missed that time
    TERMINATED = auto()  # SIGTERM: hand over the results, and then exit
    DISMISSED = auto()  # SIGUSR1: the same, but no replacement is coming, and tasks may be killed
    REPLACED = auto()  # its successor waits for its spill file, so can't join before it has gone
    TICK = auto()  # about ten times a second
    READS_HUNG = auto()  # at each tick, while reads of the disk have been waiting for too long
    WRITES_HUNG = auto()
    HEARTBEAT = auto()  # report health now, for a driver whose ticks are rarer than heartbeats


class Rates(Struct, gc=False):
    """Bytes a second, as measured (0 if not yet), and the free space of the spill disk."""

    disk: float
    network: float
    disk_free: int
    sent: int = 0  # bytes so far, to other machines
    reading: float = 0.0  # as in Health
    disk_size: int = 0
    served: int = 0  # bytes so far, to anyone
    file_system: int = 0  # as in Health


class Measured(Struct, gc=False):
    """What the worker process really holds beyond `ledger.heap`, with slack."""

    overhead: int


class Unfreed(Struct, gc=False):
    """The huge pages of which a Punch could not free its part. They count as overhead meanwhile."""

    pages: list[int]


class Written(Struct, gc=False):
    copy: Copy
    error: str
    packed_size: int = 0  # in whole pages, if it was packed
    is_kept: bool = False  # in the room that its Pack gave, and not on disk


class Shrinks(Struct, gc=False):
    """Packing this copy would pay, so it has not been written."""

    copy: Copy
    estimate: int


class Flushed(Struct, gc=False):
    copy: Copy
    error: str


class Loaded(Struct, gc=False):
    copy: Copy
    intact: bool | None  # None if it could not be read


class Checked(Struct, gc=False):
    """False for a place means that it was checked, and failed."""

    copy: Copy
    in_memory: bool
    on_disk: bool | None  # None if it could not be read


class Received(Struct, gc=False):
    """A Fetch has ended, and nothing writes to the copy's space any more."""

    copy: Copy
    address: str
    intact: bool
    disk_error: str = ""  # of a Gather to disk


class Requested(Struct, gc=False):
    """A peer asks for a result. Answered by a Send with the same ticket."""

    ticket: object
    key: int
    checksum: int
    follows: bool = False  # it takes the bytes as they arrive here


class Lagging(Struct, gc=False):
    """A copy's source in a broadcast is too slow, or has not been heard from."""

    copy: Copy
    silent: bool


class Sent(Struct, gc=False):
    """A Send has ended, whether or not the peer got it all."""

    copy: Copy
    damaged: bool  # it was read from disk, and failed its checksum


class PartStored(Struct, gc=False):
    """Of a result that is on its way to the store, one more part has been written or read back."""

    key: int
    part: int
    is_reread: bool = False


class Doubted(Struct, gc=False):
    """Part of a copy could not be read, or failed its checksum. A Check will tell which."""

    copy: Copy


class ReadBack(Struct, gc=False):
    """This much was read from disk, other than by a Read."""

    size: int


class Installed(Struct, gc=False):
    """Answers an Install. After an error it comes again, for each further try."""

    folder: str
    error: str = ""


class SlotSaid(Struct, gc=False):
    slot: int
    message: FromSlot | Outcome | FromGate


class Acted(Struct, gc=False):
    """The page of a process, which may just have been killed, shows that its task had an effect."""

    slot: int
    is_sure: bool = True  # or else it has used a connection that no hook reads, which marks no task


class SlotDied(Struct, gc=False):
    """A task process ended. A negative code is a signal."""

    slot: int
    code: int
    was_refused: bool = False  # it had asked for one block larger than the cap
    outgrew: int = 0  # what it held, if it was killed for growth that could not be made to wait
    overheld: bool = False  # it was killed as its lease had lapsed
    overreached: bool = False  # see Fence
    lacked_disk: bool = False  # for a replay's private files
    had_effect: bool = False  # as in Holding
    had_begun: bool = True  # to load or run its task


class Hindered(Struct, gc=False):
    """Of the last `seconds`, the worker stood still for some, and its tasks waited for a core."""

    seconds: float
    stood: float
    starved: dict[int, float]  # by key


class StuckOnDisk(Struct, gc=False):
    """A task process's own read or write of the spill file has hung."""

    slot: int


class Ended(Struct, gc=False):
    """Answers an End."""

    slot: int
    may_have_acted: bool = False  # as in Acted, by all that its last task ever did


NodeEvent = Found | Connected | Signal | Rates | Measured | Unfreed
PeerEvent = Received | Requested | Lagging | Sent | PartStored | Awaited | Truce
CopyEvent = Written | Shrinks | Flushed | Loaded | Checked | PeerEvent | Doubted | ReadBack
Event = (
    ToWorker
    | NodeEvent
    | CopyEvent
    | SectionSizes
    | SlotSaid
    | SlotDied
    | Acted
    | Hindered
    | StuckOnDisk
    | Ended
    | Installed
)
