"""What a worker's state machine asks of the world. Effects are carried out in order."""

from __future__ import annotations

from enum import IntEnum

from msgspec import Struct

from slackwater.config.limits import MIB
from slackwater.protocol.exchanges import Holders, MeasureSections
from slackwater.protocol.kits import Package
from slackwater.protocol.memory import ToGate
from slackwater.protocol.slots import Execute, ToSlot
from slackwater.protocol.truces import Plea
from slackwater.protocol.workers import Source

GATHER_WINDOW = 4 * MIB  # of heap, through which a copy is gathered on disk
DISK_FULL = "the spill disk is full"  # the error of a Write that freeing other space would cure


class Busy(IntEnum):
    NO = 0
    OFFERED = 1
    WRITING = 2
    READING = 3
    LOCATING = 4
    FETCHING = 5


class Copy(Struct, gc=False, eq=False):
    """One result on this worker: in memory, on disk, both, or on its way."""

    key: int
    size: int
    checksum: int
    basis: int = 0
    number: int = 0  # 0 while the scheduler has no record of it
    offset: int = -1  # in the arena
    data: bytes | None = None  # instead of an offset, when tiny
    disk: int = -1  # offset in the spill file
    ready: bool = False  # its bytes are in memory
    busy: Busy = Busy.NO
    pins: int = 0  # running tasks and peers that are reading it
    hot: bool = False
    elsewhere: bool = False  # another worker may hold it too
    was_kept: bool = False  # when it was offered, but the disk could still take it then
    asked_for: bool = False  # by the scheduler, not by a task
    next_use: int = 0
    touched: float = 0.0
    assembled: bool = False  # from an exchange's blocks; never recorded, served or spilled
    window: int = 0  # of heap, if it is gathered straight to disk, and so is never in memory
    index_digest: int = 0  # of a block's index, noted by the driver before it writes the block
    disk_damaged: bool = False  # only its bytes in memory are good
    stays: bool = False  # see Done.stays
    source: Source | None = None  # while it is on its way in a broadcast
    recorded_by: int = 0  # an earlier scheduler, if the present one may not know of its work
    meaning: int = 0  # as in Done, if it was made here
    displaced_from: int = 0  # its result's key, while `key` is a negative alias
    packed: int = -1  # in the arena, of the bytes that its place on disk is still waiting for
    packed_size: int = 0  # in whole pages, if this worker packed it
    is_new: bool = False  # its group will overflow, and none of its users has come yet

    @property
    def true_key(self) -> int:
        return self.displaced_from or self.key


class Punch(Struct, gc=False):
    """Give a range's pages back to the system, before any later effect."""

    offset: int
    size: int
    on_disk: bool = False


class Warm(Struct, gc=False):
    """Make a free range's pages soon, unless a later Punch takes them."""

    offset: int
    size: int
    on_disk: bool = False


class Detach(Struct, gc=False):
    """A result did not need this end of its range, so the two must share no huge page."""

    start: int
    end: int


class Fill(Struct, gc=False):
    """Put a small result at this place in the arena: these bytes, or those at another offset."""

    source: bytes | int
    offset: int
    size: int


class Write(Struct, gc=False):
    """Arena to spill file. Report with Written, or with Shrinks to be given a Pack instead.

    Small copies that share a page on disk are all in one Ready, and must be written together.
    """

    copy: Copy


class Pack(Struct, gc=False):
    """Pack a copy into this much of the arena or, failing that, on disk. Report with Written."""

    copy: Copy
    offset: int = 0
    room: int = 0


class Flush(Struct, gc=False):
    """A copy's packed bytes, from the arena to its place on disk. Report with Flushed."""

    copy: Copy


class Catalogue(Struct, gc=False):
    """Note that a copy is whole on disk, for a worker that later starts in the same folder."""

    copy: Copy
    disk: int
    scheduler: int  # the instance that has it on record


class Uncatalogue(Struct, gc=False):
    disk: int


class Read(Struct, gc=False):
    """Spill file to arena, checking the checksum. Report with Loaded."""

    copy: Copy


class Check(Struct, gc=False):
    """Verify the checksum at these places; -1 leaves one out. Report with Checked."""

    copy: Copy
    offset: int
    disk: int


class Fetch(Struct, gc=False):
    """Peer to arena, checking the checksum. Report with Received.

    If the copy has a `source`, it is passed on as it arrives, and what has arrived is kept for
    the next Fetch. One that comes before the Received takes this one's place, or with no address
    ends it.
    """

    copy: Copy
    address: str | None


class Gather(Struct, gc=False):
    """One section of each of these blocks, to the arena or else the disk. Report with Received.

    What has arrived is kept for the next Gather. NOWHERE is reported only if no holder has failed.
    """

    copy: Copy
    section: int
    holders: Holders


class Redirect(Struct, gc=False):
    """The Gathers that were given this very list go on with another, or fail if that is empty."""

    former: Holders | Copy  # or the one Gather of this copy
    holders: Holders

    def covers(self, copy: Copy, holders: Holders) -> bool:
        return self.former is holders or self.former is copy


class Send(Struct, gc=False):
    """Answers a peer's request: from memory if the copy is `ready`, or else from disk.

    A follower may be lent a copy that is still arriving. With a copy, report with Sent. With
    none, the result is not here.
    """

    ticket: object
    copy: Copy | None


class Exit(Struct, gc=False):
    """The worker has handed over or written out all that it could, and ends."""

    unsaved: int = 0  # results that are lost with it
    error: str = ""  # of its disk
    left: int = 0  # results that it was meant to hand over and did not, the unsaved ones included
    in_folder: int = 0  # results that it leaves in its spill folder, if any may be nowhere else
    killed: int = 0  # tasks that are still running


class Stranded(Struct, gc=False):
    """Log that the worker is stopping, and that nobody is taking its results."""

    results: int
    seconds: float  # for which it will wait


class Tell(Struct, gc=False):
    slot: int
    message: ToSlot | Execute | ToGate


class Offer(Struct, gc=False):
    """Put these tasks on the board."""

    fresh: list[tuple[int, Execute]]  # each with its card
    order: list[int]  # in which all the cards on offer are to be taken


class Start(Struct, gc=False):
    """Start a process, which has this number from now on. Report Idle when it is up."""

    slot: int
    parent: int | None = None  # to fork, once it has carried out its earlier orders


class End(Struct, gc=False):
    """Kill a process and its tasks' children. Report nothing more of it but Ended."""

    slot: int


class Cull(Struct, gc=False):
    """Unless its task has a file half written, kill a process and report that it died."""

    slot: int


class Call(Struct, gc=False):
    """Put this to another worker's `answer`, and report what that gives. Either may be lost."""

    address: str
    plea: Plea


class Leased(Struct, gc=False):
    """Tasks may run until then. Afterwards, hold them still, and kill them past HOLD_SECONDS."""

    until: float


class Install(Struct, gc=False):
    """Store an uploaded file, alone in a folder of that name."""

    folder: str
    name: str
    content: bytes
    package: Package | None = None  # to fetch and unpack there instead


class Uninstall(Struct, gc=False):
    folder: str


SlotEffect = Tell | Offer | Start | End | Cull | Leased | Install | Uninstall
SpaceEffect = Punch | Warm | Detach
CopyEffect = SpaceEffect | Fill | Write | Pack | Flush | Read | Check | Fetch | Gather | Send
NodeEffect = Catalogue | Uncatalogue | Call | Stranded | Exit
Effect = Redirect | CopyEffect | SlotEffect | MeasureSections | NodeEffect
