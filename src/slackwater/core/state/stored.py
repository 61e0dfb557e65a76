"""What the scheduler writes down so that it can restart: format version 7.

A row is (shelf, name, blob); a blob of None deletes the rows of that shelf and name. Values are
stored as arrays, so a field may only be added at the end, with a default. Any other change needs
a step in `former.state`. Which workers hold a result is never written.
"""

from __future__ import annotations

from collections.abc import Sequence
from enum import IntEnum
from typing import Any, NamedTuple, cast

import lz4.block
from msgspec import Raw, Struct, field
from msgspec.msgpack import Decoder, encode
from msgspec.structs import replace

from slackwater.protocol.base import Failure
from slackwater.protocol.clients import PackedSubmit, Refused, Submit
from slackwater.protocol.coordination import Item, Process
from slackwater.protocol.history import JobRecord
from slackwater.protocol.stamps import Stamps
from slackwater.protocol.store import Object
from slackwater.protocol.views import GroupReport, JobError

Row = tuple[int, int, bytes | None]

LEAST_COMPRESSED = 64  # tasks or facts of a row
_BYTES = b"\xc4\xc5\xc6"  # how msgpack's bytes begin
_BLOCK = Decoder(memoryview)


class Shelf(IntEnum):
    """Each holds one row for a name, except FACTS, whose rows add up."""

    SESSION = 1  # name: its number
    BATCH = 2  # name: its first key; see `batch_row`
    FACTS = 3  # name: as its batch; a list of (Fact, key, value)
    DATASET = 4  # name: a number of its own
    FILE = 5  # name: its version
    WORKERS = 6  # name: PRESENT, DRAINED or GIVEN_UP; a list of workers' names
    USER = 7  # name: its number
    FOLDER = 8
    HEAD = 9  # only with standbys
    ITEM = 10  # name: a number of its own
    RECEIPT = 11  # name: its session and request
    JOB = 12  # name: its session and number; what its report says, while it has tasks
    PAST_JOB = 13  # name: as for JOB; the history's record of a job that has none left
    PAST_DAY = 14  # name: a hash of its user and day
    WORKER = 15  # name: a hash of its own; one that is here, or may be back with results
    WANTS = 16  # name: a hash of its session and batch
    # 20 was format 4's: see `former.state`
    DRAW = 21  # name: a hash of a session and a mark; the first step that drew those numbers
    STAKE = 22  # name: a hash of its plugin, worker and process
    STORE = 23
    OBJECT = 24  # name: a number of its own; what is, or may be, in the store
    ENVIRONMENT = 28  # name: a session's number; kept while it is here, or has tasks
    UPGRADES = 29
    JURIES = 30  # those whose truces may be extending a lease
    KEYS = 35  # tokens, and who may use which environment
    SCRIPT = 40  # name: its driver's key
    OUTPUT = 41  # name: a number of its own; a piece of what a script has printed
    CACHE = 42  # name: its first key, or a hash of its user if it has none


PRESENT, DRAINED, GIVEN_UP = range(3)  # the first are waited for after a restart
# No job depends on these, so damage is passed over.
EXPENDABLE = (Shelf.PAST_JOB, Shelf.PAST_DAY, Shelf.OUTPUT)


class Record(NamedTuple):
    """A row, decoded."""

    shelf: int
    name: int
    value: Any  # None for a deletion
    size: int = 0  # of the blob, where it counts towards a quota


class StoredSession(Struct, array_like=True):
    user: str
    seq: int
    refusals: list[Refused] = field(default_factory=list)  # that its client has yet to confirm
    cancelled: dict[int, str] = field(default_factory=dict)  # jobs that were still coming, and why
    by_token: bool = False  # see Session
    place: str = ""  # of its process, if it is in a task
    grace: float = 0.0  # as in ClientHello


class StoredEnvironment(Struct, array_like=True):
    wanted: str  # the client's own
    given: str | None  # that of its workers, once it has had some


class StoredUpgrades(Struct, array_like=True):
    names: dict[str, list[str]]  # of the workers that each environment has had
    earlier: dict[str, str]  # the environment that each was upgraded from


class StoredWants(Struct, array_like=True):
    """What a session holds of one batch, having asked for it by name."""

    session: int
    batch: int
    keys: set[int]


class StoredDataset(Struct, array_like=True, tag="Publish"):
    unused_seq: int
    name: str
    keys: list[int]
    description: bytes
    unused_override: bool = True
    user: str = ""  # unknown in format 1, so such a dataset is anyone's
    outdated: bool = False  # the name is known to have changed after this folder was copied
    unused_signature: Any = None


class StoredFile(Struct, array_like=True, tag="UploadFile"):
    unused_seq: int
    name: str
    content: bytes
    session: int = 0
    user: str = ""
    environment: str = ""  # of a plugin's client. It reaches the workers that match this
    kept_out: Sequence[str] = ()  # the environments that were kept for others when it came


class StoredUser(Struct, array_like=True):
    name: str
    ticket: int
    weight: float
    state_quota: int
    kept_quota: int = 0
    min_slots: int = 0
    max_slots: int = 0


class StoredKeys(Struct, array_like=True):
    users_key: str = ""
    tokens: list[str] = field(default_factory=list)  # the cluster's, once changed; newest first
    ended: list[str] = field(default_factory=list)  # digests of former ones
    outliving: dict[int, list[str]] = field(default_factory=dict)  # made from those, by ticket
    kept: dict[str, list[str]] = field(default_factory=dict)  # an environment's only users
    barred: list[int] = field(default_factory=list)  # sessions, whose tasks' tokens were revoked
    given: list[str] = field(default_factory=list)  # digests of those that stood in for `tokens`
    doubted: list[str] = field(default_factory=list)  # digests of a restored backup's tokens


class StoredItem(Struct, array_like=True):
    """A value of a variable, an event or a queue."""

    name: str
    user: str
    data: bytes
    keys: list[int]
    owned: bool = False
    outdated: bool = False  # as for a dataset
    unused_signature: Any = None


class StoredReceipt(Struct, array_like=True):
    """What one step of `protocol.coordination` did."""

    user: str
    leased: list[str] = []
    limit: int = 0  # of leases on each of those names
    process: Process | None = None  # that holds them
    taken: list[int] = []  # rows of items
    added: int = 0
    read: Item | None = None
    tentative: bool = False  # the items that were taken are not yet known to have arrived


class StoredScript(Struct, array_like=True):
    job: str  # its driver's
    name: str
    user: str
    submitted: float
    nonce: int  # these four are as in `protocol.scripts.Adopt`
    id: str
    digest: str
    restarts: int
    tries: int = 1  # of its driver, since one last got as far as the script
    runs: int = 0
    runner: int = 0  # names the one that is going
    started: float = 0.0
    worker: str = ""
    host: str = ""
    process: int = 0  # that worker's
    had_notice: bool = False  # that worker was told to stop
    clients: dict[int, bool] = {}  # sessions, and whether each is its own, or in one of its tasks
    code: int | None = None  # as in `Popen.returncode`
    reason: str = ""
    is_cancelled: bool = False
    ended: float = 0.0
    output_bytes: int = 0  # once it has ended
    seconds: float | None = None  # of the runs that are over. Folders before format 6 lack it
    running_since: float = 0.0
    removals: dict[int, int] = {}  # early folders of format 7 have any here, in place of `undone`
    unused: tuple[int, int] = (0, 0)
    first_run: int = 1  # the earliest whose work stands. If that is the next, it starts over
    undone: str = ""  # why
    changed: bytes = b""  # see `protocol.scripts.Changing`
    once: str = ""  # a task so marked that its clients have submitted, and its record lacks
    cleared: bytes = b""  # these three are as in `protocol.scripts.Clearing`
    added: bytes = b""
    gone: dict[bytes, float] = {}  # each with the latest time
    misread: str = ""  # see `protocol.scripts.Misread`


class StoredCache(Struct, array_like=True):
    """Some results of one job that the cache keeps."""

    user: str
    job: str
    name: str
    keys: list[int]
    size: int
    expires: float
    cleared: float = 0.0  # if it has no keys: nothing of its user's from before then is found


class StoredOutput(Struct, array_like=True, gc=False):
    script: int
    start: int
    data: bytes


class StoredWorker(Struct, array_like=True):
    name: str
    address: str
    process: Process | None
    memory_limit: int = 0
    is_empty: bool = False  # it is absent, and has no result that is needed


class StoredStake(Struct, array_like=True):
    """A worker's task processes owe a plugin teardowns, or have lost one."""

    plugin: str
    worker: str
    process: int
    has_rows: bool  # as in PluginState
    loss: str


class StoredStore(Struct, array_like=True):
    url: str = ""
    folder: int = 0  # names this folder and its copies there
    stamp: int = 0  # rises with each dataset, and with time
    is_behind: bool = False  # the store may have a later stamp, and that has been acted on


class StoredObject(Struct, array_like=True, gc=False):
    object: Object
    is_whole: bool = False  # when it was last read
    writers: int = 0  # that were asked, and are not known to have finished
    is_doomed: bool = False  # it will never be used again
    doomed_at: float = 0.0
    is_unclaimed: bool = False  # a later copy of this folder may need it, so it is not deleted
    is_unchecked: bool = False  # since the store or this folder was replaced by a copy


class StoredJury(Struct, array_like=True):
    number: int
    processes: list[int]  # of its jurors
    addresses: list[str]
    longest: float  # as in Jury
    identities: dict[str, Process] = {}  # by address; a StoredWorker passes on with its name
    lease: float = 0.0  # the longest that a worker may have
    names: dict[str, str] = {}  # by address


class StoredFolder(Struct, array_like=True):
    instances: list[int] = field(default_factory=list)  # the latest whose work is all here
    stamps: Stamps = field(default_factory=Stamps)
    doubted: list[int] = field(default_factory=list)  # instances from before a known restore
    suspended: frozenset[int] = frozenset()  # tickets that may have been revoked since its backup
    awaits_trust: bool = False  # its environments' lists are old, so no worker can end that


class StoredAccount(Struct, array_like=True):
    """What a job's report needs, beyond what its batches tell."""

    job: str
    started: float
    until: float  # its end or, if it was running, when this was written
    running: bool
    received: int
    finished: int
    outcome: str
    failed: int
    error: JobError | None
    peak: int
    groups: dict[int, GroupReport]  # by number
    blocked: float
    unserved: float
    step: float
    series: list[tuple[tuple[int, str], bytes]]  # of 32-bit floats
    slowed_by: dict[str, str] = {}
    retried_error: JobError | None = None
    recalled: dict[str, int] = {}


class StoredJob(Struct, array_like=True, gc=False):
    record: JobRecord
    account: bytes  # its StoredAccount, as an LZ4 block

    @classmethod
    def of(cls, record: JobRecord, account: StoredAccount) -> StoredJob:
        return cls(record, lz4.block.compress(encode(account)))

    def unpacked(self) -> StoredAccount:
        return cast(StoredAccount, _DECODERS[Shelf.JOB].decode(lz4.block.decompress(self.account)))


class StoredDay(Struct, array_like=True):
    """What is left of one user's evicted records. Days and hours count from the Unix epoch."""

    user: str
    day: int
    hours: dict[int, tuple[int, int, float]]  # jobs that ended, those that failed, slot-seconds


class Head(Struct, array_like=True, frozen=True, order=True):
    """How far a journal has come. Of two in one cluster, the greater holds all that counts."""

    epoch: int = 0  # of the leader that wrote last
    position: int = 0  # its writes so far
    cluster: int = 0  # random, chosen by the first leader


_DECODERS: dict[int, Decoder[Any]] = {
    Shelf.SESSION: Decoder(StoredSession),
    Shelf.BATCH: Decoder(PackedSubmit),
    Shelf.ENVIRONMENT: Decoder(StoredEnvironment),
    Shelf.UPGRADES: Decoder(StoredUpgrades),
    Shelf.FACTS: Decoder(list[tuple[int, int, int | Failure | bytes]]),
    Shelf.WANTS: Decoder(StoredWants),
    Shelf.DATASET: Decoder(StoredDataset),
    Shelf.FILE: Decoder(StoredFile),
    Shelf.WORKERS: Decoder(list[str]),
    Shelf.WORKER: Decoder(StoredWorker),
    Shelf.JURIES: Decoder(list[StoredJury]),
    Shelf.STAKE: Decoder(StoredStake),
    Shelf.DRAW: Decoder(str),
    Shelf.STORE: Decoder(StoredStore),
    Shelf.OBJECT: Decoder(StoredObject),
    Shelf.USER: Decoder(StoredUser),
    Shelf.KEYS: Decoder(StoredKeys),
    Shelf.FOLDER: Decoder(StoredFolder),
    Shelf.HEAD: Decoder(Head),
    Shelf.ITEM: Decoder(StoredItem),
    Shelf.RECEIPT: Decoder(StoredReceipt),
    Shelf.JOB: Decoder(StoredAccount),
    Shelf.PAST_JOB: Decoder(StoredJob),
    Shelf.PAST_DAY: Decoder(StoredDay),
    Shelf.SCRIPT: Decoder(StoredScript),
    Shelf.OUTPUT: Decoder(StoredOutput),
    Shelf.CACHE: Decoder(StoredCache),
}


def decode(shelf: int, name: int, blob: bytes | None) -> Record:
    if blob is None:
        return Record(shelf, name, None)
    value = _DECODERS[shelf].decode(_expanded(blob) if shelf == Shelf.FACTS else blob)
    if shelf == Shelf.BATCH:
        value.tasks = Raw(_expanded(value.tasks))
    return Record(shelf, name, value, len(blob))


def batch_row(submit: Submit, tasks: Raw, count: int) -> bytes:
    return encode(replace(submit, tasks=_compressed(tasks, count), kit=b""))


def facts_row(facts: Sequence[object]) -> bytes:
    return encode(_compressed(Raw(encode(facts)), len(facts)))


def _compressed(items: Raw, count: int) -> Any:
    """Many similar items are stored as bytes. LZ4 leaves a pattern for each, which a second
    pass takes to a third."""
    return lz4.block.compress(lz4.block.compress(items)) if count >= LEAST_COMPRESSED else items


def _expanded(stored: Any) -> Any:
    if not len(stored) or memoryview(stored)[0] not in _BYTES:
        return stored
    return lz4.block.decompress(lz4.block.decompress(_BLOCK.decode(stored)))
