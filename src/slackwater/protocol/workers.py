"""The link between a worker and the scheduler.

One connection is one incarnation. It opens with the worker's inventory, and nothing said on
an earlier connection counts on a later one. Within it, every copy has a number of its own.
"""

from __future__ import annotations

from slackwater.protocol.base import Message, Ping, Record, Rejected, ScriptEnded
from slackwater.protocol.coordination import HeldLocks, Process
from slackwater.protocol.exchanges import (
    Assemble,
    Directory,
    MeasureSections,
    Partners,
    SectionSizes,
    Stalled,
)
from slackwater.protocol.intents import Intent, IntentRecorded
from slackwater.protocol.libraries import Expected
from slackwater.protocol.observing import Probe, Probed, Seen, Spent, Timed
from slackwater.protocol.plugins import PluginState
from slackwater.protocol.post import Post
from slackwater.protocol.stamps import Stamps
from slackwater.protocol.store import Deposit, Deposited, Proxy, Unserved, UseStore
from slackwater.protocol.tasks import Describe as Describe
from slackwater.protocol.tasks import Done as Done
from slackwater.protocol.tasks import Drawn as Drawn
from slackwater.protocol.tasks import Erred as Erred
from slackwater.protocol.tasks import File as File
from slackwater.protocol.tasks import FromTasks, ToTasks
from slackwater.protocol.tasks import Input as Input
from slackwater.protocol.tasks import Made as Made
from slackwater.protocol.tasks import Recall as Recall
from slackwater.protocol.tasks import Returned as Returned
from slackwater.protocol.tasks import Run as Run
from slackwater.protocol.tasks import Seceded as Seceded
from slackwater.protocol.truces import Farewell, Fence, Fenced, Heeded, Jury


class Held(Record):
    key: int
    copy: int
    size: int
    checksum: int
    basis: int
    on_disk: bool
    stays: bool = False  # see Done.stays
    meaning: int = 0  # as in Done, if it was made here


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
    resources: dict[str, float] = {}
    seceded: list[int] = []  # those of `running` that have
    identity: Process | None = None  # by which its end can be seen
    set_aside: list[tuple[int, int]] = []  # keys and checksums of copies that can't be read
    held_locks: HeldLocks | None = None
    plugins: list[tuple[str, str]] = []  # the file's name and the user's, for each that it has
    heard: dict[int, int] = {}  # the newest stamp from each scheduler, even before it restarted
    drew: list[Drawn] = []  # its latest results that did, oldest first
    reports: list[Done] = []  # of those in `recent` that have an effect or data, or are unique
    begun: list[int] = []  # its latest tasks that run once, and have ended after they may have
    runs: list[int] = []  # the number of each of `running`
    jury: int | None = None  # that it heeds, or 0 before the first; None takes no part in truces
    erred: list[tuple[int, int]] = []  # the key and run of each Erred that it is about to repeat
    scripts_ended: list[ScriptEnded] = []  # that may not be on record
    cancelled: dict[int, int] = {}  # as in Stamps, even from before it restarted
    zone: str = ""


class Health(Message):
    """The heartbeat, also sent whenever `paused` changes. Counters run from the worker's start."""

    paused: str = ""  # the reason, or "" when it takes work
    out_of_room: bool = False  # paused because its disk takes no more
    draining: bool = False  # it was told to stop, and asks to be retired
    dismissed: bool = False  # and not to wait for a replacement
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
    unclaimed: int = 0  # bytes kept in case the scheduler has the wrong state folder
    disk_room: int = 1 << 50  # bytes that its disk would still take
    sent: int = 0  # to other machines
    reading: float = 0.0  # seconds in which an exchange's readers waited for its disk
    disk_size: int = 0  # bytes that its disk would take if nothing else were on it
    packed: int = 0  # plain bytes that are packed in memory, and have a place kept on disk
    lent: int = 0  # slots that readers have lately lent at once, while they waited for storage
    for_one_task: int = 0  # the most that it could give, with every result spilled
    file_system: int = 0  # names that of its spill file, or 0 if that is not known
    disk_free: int = 0  # there, roughly, so that not every heartbeat is news
    disk_warm: int = 0  # bytes that it has freed, and not yet given back there


class Locate(Message):
    """Asks where to fetch a key from, now that there is room for it."""

    key: int
    checksum: int
    failed: str | None = None  # the source that was just tried in vain
    lagging: int = (
        0  # the turn of a Source that is too slow. The fetch goes on, and no answer is due
    )
    silent: bool = False  # that source has not been heard from at all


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
    disk_full: bool = False  # so it can't be


class Vouched(Message):
    """Answers a Vouch, in as many parts as it takes. Each key is answered once."""

    round: int
    copies: list[tuple[int, int]]  # (key, copy) whose bytes have just passed their checksum
    refused: list[int] = []  # keys that are absent or damaged


class Spilled(Message):
    """These keys left memory, `loaded` came back, and `written` were written to disk."""

    keys: list[int]
    loaded: list[int]
    written: list[int] = []


class Damaged(Message):
    """A copy failed its checksum or could not be read, and is off the record."""

    key: int
    copy: int
    may_return: bool = False  # it is kept, and will be announced once it can be read
    checksum: int = 0  # if it may


class WorkerWelcome(Message):
    instance: int
    certificate: bytes  # PEM, key included, for serving peers on other machines
    strangers: list[int] = []  # those of Register.met whose work this state folder may lack
    plugins: dict[str, int] = {}  # the newest version of each, by its file's name
    has_store: bool = False  # if so, a UseStore follows


class Source(Message):
    """Answers a Locate. In a broadcast, more may follow unasked, and the latest counts."""

    key: int
    address: str | None  # "" is the scheduler; None means that the key is gone for now
    turn: int = 0  # numbers it, in a broadcast: the source may itself still be receiving
    rate: float = 0.0  # bytes a second to expect of a whole copy. If 0, lagging is not reported


class Awaited(Message):
    """The addresses of workers that have lately kept this one waiting for their bytes."""

    senders: list[str]
    answered: list[str]  # those of them whose bytes have just come, so that they are alive
    relayed: list[str] = []  # those that it has lately read through the scheduler, late or not
    rate: float = 0.0  # bytes a second of its prompt requests, while any was under way; or 0


class Halted(Message):
    """This worker has just stood still for longer than a reader waits before it says so."""


class Unanswered(Message):
    """Running tasks whose connections have had no answer for some seconds."""

    keys: list[int]  # that have changed nothing
    storing: list[int]  # that have changed only objects


class Acquire(Message):
    """Fetch a replica that no task here has asked for."""

    key: int
    size: int
    checksum: int
    hot: bool
    to_disk: bool  # take it even if that means spilling
    recorded_by: int = 0  # if it is unclaimed: the scheduler whose folder may want it
    heard: int = 0  # and the newest stamp that its giver heard from that one
    paced: bool = False  # it can wait, so it must not make the worker pause


class Vouch(Message):
    round: int
    keys: list[int]


class Free(Message):
    """These (key, copy) pairs are struck from the record. Nothing else deletes a copy."""

    copies: list[tuple[int, int]]


class DeleteUnclaimed(Message):
    """An operator gives up the copies that were kept in case the state folder is the wrong one."""


class ListUnclaimed(Message):
    """To a worker that is leaving. Bequest answers."""


class Bequest(Message):
    """Some of its unclaimed copies, and others the next time."""

    copies: list[Acquire]
    has_any: bool  # one that can't be pickled is never listed


class Inherited(Message):
    """A worker has this copy, and will keep it if it is freed. Passed on to the one that had it."""

    key: int
    checksum: int


class Keep(Message):
    """An Offer is turned down."""

    key: int


class Stop(Message):
    """The worker is drained, or would gain nothing by waiting, and exits."""

    is_at_risk: bool = False  # it holds something that will be lost unless its spill folder stays


OfExchanges = SectionSizes | Stalled
FromStore = Locate | Fetched | Declined | Offer | Vouched | Spilled | Damaged | OfExchanges
ToStore = Source | Acquire | Vouch | Free | Keep | Assemble | Directory | MeasureSections
OfFolder = Stamps | HeldLocks | DeleteUnclaimed | ListUnclaimed | Inherited
FromWatchers = Spent | Seen | Timed | Probed | Awaited | Halted | Unanswered | PluginState
OfHoldings = Inventory | Bequest | Inherited | Deposited | Unserved | Intent
OfItself = Register | Health | Heeded | Fenced | Farewell
ToItself = WorkerWelcome | Rejected | Stop | Jury | Fence | UseStore | Deposit | IntentRecorded
FromWorker = OfHoldings | OfItself | FromWatchers | FromStore | FromTasks | Post
ToWorker = (
    ToItself | OfFolder | Ping | Probe | ToStore | ToTasks | Expected | Proxy | Post | Partners
)
