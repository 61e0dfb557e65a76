"""The link between a worker and the scheduler.

One connection is one incarnation. It opens with the worker's inventory, and nothing said on
an earlier connection counts on a later one. Within it, every copy has a number of its own.
"""

from __future__ import annotations

from msgspec import field

from slackwater.protocol.base import Failure, Message, Output, Ping, Record, Rejected
from slackwater.protocol.stamps import Stamps

Made = tuple[int, int, int]  # a result's key, checksum and basis


class Held(Record):
    key: int
    copy: int
    size: int
    checksum: int
    basis: int
    on_disk: bool


class Inventory(Message):
    """A page of a long inventory, in a frame of its own. Register follows, with the last page."""

    held: list[Held]


class Register(Message):
    name: str
    address: str  # "host:port"; the host names the machine
    process: int  # random, new each time the worker starts
    slots: int
    memory_limit: int
    versions: dict[str, str]
    superseded: list[int]  # scheduler instances that this worker has seen replaced
    inventory: list[Held]
    running: list[int]
    health: Health
    recent: list[Made] = []  # its latest results, held or not, which a restart may have missed
    stamps: Stamps | None = None
    met: list[int] = []  # the scheduler instances that recorded its copies, oldest first


class SlotTime(Record):
    """Slot-seconds: running tasks, and having a task but waiting, by what it waits for."""

    running: float = 0.0
    memory: float = 0.0
    disk: float = 0.0
    copies: float = 0.0


class Health(Message):
    """The heartbeat, also sent whenever `paused` changes. Counters run from the worker's start."""

    paused: str = ""  # the reason, or "" when it takes work
    out_of_room: bool = False  # paused because its disk takes no more
    draining: bool = False  # it was told to stop, and asks to be retired
    room: int = 0  # bytes of results that fit in memory before spilling starts
    overhead: int = 0  # the worker process and the slack
    task_memory: int = 0  # task processes, with their grants
    in_memory: int = 0
    on_disk: int = 0
    peak: int = 0
    spilled: int = 0
    read_back: int = 0
    paused_seconds: float = 0.0
    disk_rate: float = 0.0  # bytes a second, as measured; 0 before the first measurement
    network_rate: float = 0.0
    stalled: bool = False  # the pause has lasted, so it has handed back its queue
    slot_time: SlotTime = field(default_factory=SlotTime)
    unclaimed: int = 0  # bytes kept in case the scheduler has the wrong state folder


class Done(Message):
    key: int
    copy: int
    size: int
    checksum: int
    basis: int
    seconds: float
    data: bytes | None = None  # the result itself, if it is tiny
    scratch: int = 0  # the grant that it took, if the first was too small
    writes_inputs: bool = False


class Erred(Message):
    key: int
    failure: Failure


class Returned(Message):
    """Tasks that this worker gives back, unfinished and blameless."""

    keys: list[int]


class Describe(Message):
    """Asks for the whole of a Run that came in outline, now that there is room for it."""

    key: int


class Locate(Message):
    """Asks where to fetch a key from, now that there is room for it."""

    key: int
    checksum: int
    failed: str | None = None  # the source that was just tried in vain


class Fetched(Message):
    key: int
    copy: int
    checksum: int
    size: int = 0  # which a scheduler that has just restarted does not know


class Declined(Message):
    """This worker won't fetch a key after all."""

    key: int


class Offer(Message):
    """Asks to drop a copy whose space is needed. Without a Free in time, it is spilled."""

    key: int
    copy: int


class Vouched(Message):
    """Answers a Vouch, in as many parts as it takes. Each key is answered once."""

    round: int
    copies: list[tuple[int, int]]  # (key, copy) whose bytes have just passed their checksum
    refused: list[int] = []  # keys that are absent or damaged


class Spilled(Message):
    """These keys left memory, and `loaded` came back."""

    keys: list[int]
    loaded: list[int]


class Damaged(Message):
    """A copy failed its checksum or could not be read, and is gone."""

    key: int
    copy: int


class WorkerWelcome(Message):
    instance: int
    certificate: bytes  # PEM, key included, for serving peers on other machines
    strangers: list[int] = []  # those of Register.met whose work this state folder may lack


class Input(Record):
    key: int
    size: int
    checksum: int
    hot: bool = False
    data: bytes | None = None


class Run(Message):
    key: int
    priority: int  # higher starts first, and then the lower key
    payload: bytes
    inputs: list[Input]
    steps: int
    size_hint: int  # what similar tasks returned, or 0
    scratch: int  # what similar tasks needed, or 0
    writes_inputs: bool
    next_use: int  # the last task known to want the result, or 0, as a hint for eviction
    urgent: bool = False
    overflow: float = 0.0  # the share of results like this one that are not going to fit in memory
    bulk: int = 0  # the memory that this message takes to handle, if that must be reserved
    outline: bool = False  # payload and inputs are left out, until the worker sends Describe


class Recall(Message):
    """Give these tasks back if they have not started. With `stop`, end them even if they have."""

    keys: list[int]
    stop: bool = False


class Source(Message):
    key: int
    address: str | None  # "" is the scheduler; None means that the key is gone for now


class Acquire(Message):
    """Fetch a replica that no task here has asked for."""

    key: int
    size: int
    checksum: int
    hot: bool
    to_disk: bool  # take it even if that means spilling


class Vouch(Message):
    round: int
    keys: list[int]


class Free(Message):
    """These (key, copy) pairs are struck from the record. Nothing else deletes a copy."""

    copies: list[tuple[int, int]]


class Keep(Message):
    """An Offer is turned down."""

    key: int


class File(Message):
    name: str
    content: bytes


class Stop(Message):
    """The worker is drained, and exits."""


FromWorker = (Register | Health | Done | Erred | Returned | Locate | Fetched | Declined) | (
    Offer | Vouched | Spilled | Damaged | Describe | Output | Inventory
)
ToWorker = (WorkerWelcome | Rejected | Run | Recall | Source | Acquire | Vouch | Free) | (
    Keep | File | Stop | Ping | Stamps
)
