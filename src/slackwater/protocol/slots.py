"""The link between a worker and one of its task processes: one message a frame.

The process blocks on a Need until the worker answers. For its memory, see memory.py.
Execute, Result and Raised go on the cards of a board instead: see core/worker/board.py.
"""

from __future__ import annotations

from slackwater.protocol.base import Failure, Fence, Message, Output, Record, ScriptEnded
from slackwater.protocol.intents import Intent, IntentRecorded
from slackwater.protocol.kits import Imports
from slackwater.protocol.libraries import Import, Importing
from slackwater.protocol.live import Costly, Hold, Loaded, Stale
from slackwater.protocol.memory import Detour
from slackwater.protocol.observing import Sampled, Timed
from slackwater.protocol.plugins import Applied

NO_STAND_INS = "its second run needs private files in its worker's spill folder"


def stand_ins_of(pid: int) -> str:
    """The folder, beside the local directory, for what a process's replays write."""
    return f"replay-{pid}"


class Placed(Record):
    """Where an input's bytes are, until the task ends or its next NeedInputs."""

    key: int
    checksum: int
    size: int
    offset: int  # in the arena, page-aligned; unused if there is `data`
    data: bytes | None = None
    shared: bool = False  # map it, copy-on-write; otherwise copy it
    hot: bool = False  # it will be used again soon
    on_disk: bool = False  # `offset` is in the spill file, from which it must be copied
    is_absent: bool = False  # the process should have it loaded, and must ask for it if not
    keep: bool = False  # keep it loaded for later tasks, if loading it is costly
    offer: bool = False  # and say Loaded, even if it was loaded already
    is_partition: bool = False  # one of many that are kept, for queries that are yet to come
    is_changed: bool = False  # by most tasks, so keep what is needed to undo that
    imports: tuple[str, ...] = ()  # for its holder to make, as each fork has had to
    defer: bool = False  # if it has many objects, leave it to a process that can be forked
    is_one_of_many: bool = False  # as in Input, unless a task has hashed its labels
    is_section: bool = False  # `on_disk`, where `checksum` is not that of its bytes


class Identity(Record):
    name: str = ""
    address: str = ""
    slots: int = 1
    memory_limit: int = 0


class Context(Record):
    """What a process must have in place. Uploaded files are paths within their folder."""

    identity: Identity
    code: tuple[str, ...] = ()  # the uploaded files to import from: see INSTALLED
    plugins: tuple[str, ...] = ()  # preloads, and uploaded files that end in PLUGIN_SUFFIX
    repeats: tuple[bytes, ...] = ()  # see Prepared
    needs: tuple[str, ...] = ()  # the plugins without which the task must not run
    repeated: tuple[str, ...] = ()  # those that each task process sets up for itself
    once: tuple[str, ...] = ()  # those that only a base may
    shareable: tuple[str, ...] = ()  # those that a base has set up for its forks to inherit
    owes: list[str] = []  # those that a base is to tear down
    broken: dict[str, str] = {}  # those that must not be tried again, and why
    environment: dict[bytes, bytes | None] = {}  # what set-up has changed since the process began
    refusal: str = ""  # why the task must fail
    only_for: int = 0  # the session whose tasks alone it serves, if any: see SettingsChanged
    keeps_installed: bool = False  # it is everyone's base, and some users have their own tokens
    is_for_call: bool = False  # in a base; or else it is for plugins
    is_home: bool = False  # it is a base, though this is for an ordinary task
    edition: bytes = b""  # as in its Kit


Equipment = tuple[int, tuple[int, ...]]  # a task's slots, and the numbers of its GPUs
ONE_SLOT: Equipment = 1, ()


COVER_MARK = b"C"  # ends a payload that has a `Cover`, and no pickle


class Execute(Message):
    key: int
    payload: bytes
    inputs: list[Placed] | None  # None: they don't fit together, so ask before each step
    allowance: int  # which the driver sets at the gate, unless the process goes on to this task
    output_offset: int  # arena space set aside for the result
    output_size: int  # 0 if there is none
    context: Context | None = None  # unless it is the last task's
    suit: int = 0  # of the offers that the process may take after this task, or 0
    sets_up: bool = False  # task processes will be forked from this one afterwards
    logs: dict[str, int] | None = None  # as in Options
    has_elders: bool = False  # if it `sets_up`: some tasks will stay in older processes
    is_missed: bool = False  # likewise: some users' lines will not inherit it
    repeatable: bool = False  # as in Run
    repeats: bool = False  # as in Run
    progress: bytes = b""  # as in Run
    most_held: int = 0  # if it was dealt: a process that is left holding more takes no offer
    group: int = 0  # as in Run
    rings: bool = False  # the worker must hear of its end at once
    need: int = 0  # the memory that it is likely to take, or -1 if it may take all there is
    fence: Fence = Fence.NONE  # as in Run
    equipment: Equipment | None = None  # unless it is ONE_SLOT
    submitted: float = 0.0  # on the monotonic clock
    host: int = 0  # the task whose guest it is: see `task.guests`
    lists_reads: bool = False  # as in Run


class Take(Message):
    """An idle process has been dealt a task. Its Execute is on this card, the process's home."""

    card: int
    rest: bytes  # that does not fit there


class Granted(Message):
    """Answers a Need."""

    inputs: list[Placed] = []  # for NeedInputs, in the order asked
    offset: int = 0  # for NeedOutput: in the arena, or in the spill file if `to_disk`
    to_disk: bool = False


class Access(Message):
    """Answers NeedAccess: how the running task can submit work as its own user."""

    scheduler: str
    token: str
    depth: int  # the task's; see Options.depth
    key: int  # likewise


class Forget(Message):
    """Between tasks: drop the values of these results, which stayed in this process."""

    keys: list[int]


class Shrink(Message):
    """Between tasks: drop every cache, give memory back, and answer with Idle."""


class Prepare(Message):
    """Has a parent set up or tear down plugins, and answer with Idle."""

    context: Context
    calls: tuple[bytes, ...] = ()  # to make as well: see Prepared.again


class Fork(Message):
    """Between tasks. The new process connects to `address`, and sends its id and then Idle."""

    address: bytes
    gate: str  # the path of the new process's page


class Close(Message):
    """Between tasks: tear plugins down, and answer with Applied and at last with Closed."""

    owes: list[str]  # as in Context
    has_served: bool = False  # so it must also finish what its tasks have left, as Python would


class Closed(Message):
    """It waits to be killed."""


class Prepared(Message):
    """Comes just before the end of any set-up in a parent."""

    environment: dict[bytes, bytes | None]  # the variables that it has set or removed
    has_called: bool = False  # a user's function, which nothing would call again
    failed_preload: str = ""  # what went wrong
    is_forkable: bool = True  # or else a fork of this process could hang
    repeat: bytes = b""  # if not: the call that was made, for task processes to make for themselves
    sizes: dict[str, int] = {}  # the memory that each new plugin holds
    repeated: list[str] = []  # as in Context, of those plugins
    once: list[str] = []
    tied: list[str] = []  # all of its plugins whose tasks must run in this very process
    again: bytes = b""  # the call that was made, if another parent can make it harmlessly
    replaced: list[str] = []  # installed modules in whose place it has run an upload


class Idle(Message):
    """Sent on starting, and after a Shrink."""


class InputsCopied(Message):
    """The running task needs none of its inputs' stored bytes any more."""


class NeedInputs(Message):
    positions: list[int]  # in the task's inputs; these replace the ones it had


class NeedOutput(Message):
    """The result is larger than the space set aside. Inputs stay: it may be a view of one."""

    size: int


class NeedDisk(Message):
    """For the running task's own files in the spill folder, until it ends. Granted answers this."""

    size: int  # in all


class NeedAccess(Message):
    pass


class MayGoOn(Message):
    """Is answered in kind, unless the scheduler has stopped the run by now. It is then killed."""


class Secede(Message):
    """The running task gives up its slot or, without `waits`, takes it again."""

    waits: bool
    modules: list[str]  # imports that the processes of other such tasks could share
    blocked: bool = False  # it waits for a lock or the like, so its end can't be counted on


class Away(Message):
    """A task waits for storage. It runs no more of a user's code, unless Back has been answered."""

    for_good: bool = False  # it waits only for its commit, and will send no Back


class Back(Message):
    """Granted answers this, once the task has a slot."""


class Result(Message):
    size: int
    checksum: int
    seconds: float
    data: bytes | None = None  # a result of up to INLINE_BYTES, which is written nowhere else
    tainted: bool = False  # user code still refers to the arena, so the process must be replaced
    meaning: int = 0  # see Serialized.meaning
    stays: bool = False  # see Done.stays
    keeps: bool = False  # the process has its value, or holds the futures in it, until Forget
    drew: dict[int, str] | None = None  # see Done.drew
    had_effect: bool = False  # see Done.had_effect
    progress: bytes = b""  # see Done.progress
    read_later_output: bool = False  # as in Done
    is_unique: bool = False  # see Done.is_unique
    left_files: bool = False  # as in Done
    sent: bool = False  # as in Done
    cut: Detour | None = None
    wrote: bytes = b""  # as in Done
    uncovered: str = ""  # as in Done
    imported: Imports | None = None  # as in Done
    read: bytes = b""  # as in Done


class Raising(Message):
    """A large exception's short form, in case there is no room for it. Granted answers this."""

    failure: Failure


class Raised(Message):
    failure: Failure
    tainted: bool = False  # as in Result
    spent: list[int] = []  # inputs that stay, and must be made again before the task can begin
    is_refusal: bool = False  # none of the task has run, as the disk has no room for its files
    left_files: bool = False  # as in Done
    sent: bool = False  # as in Done
    wrote: bytes = b""  # as in Done
    is_cut_off: bool = False  # as in Erred
    is_outstayed: bool = False  # by a guest's thread, so the process must end: see `task.guests`


class Rested(Message):
    """A task's outcome is on this card, and its process has taken no other."""

    card: int
    rest: bytes  # as in Take


class SettingsChanged(Message):
    """The running task has left a setting that would change another client's answers."""


class Ring(Message):
    """Has the worker look at the board."""


class WentOn(Record):
    """A process has ended its task, and has taken this card."""

    slot: int
    card: int
    outcome: tuple[Result, int, int, int, float]  # the figures of a Holding, and the time of day


_Answers = Granted | Access | MayGoOn | IntentRecorded
ToSlot = Take | _Answers | Hold | Shrink | Prepare | Fork | Import | Forget | Close
_Room = InputsCopied | NeedInputs | NeedOutput | NeedDisk
_Needs = _Room | Loaded | NeedAccess | MayGoOn | Away | Back
_Ends = Rested | Ring | Raising
_Watched = Sampled | Timed | Costly
_SetUp = Prepared | Applied | Closed | SettingsChanged
_Said = Output | ScriptEnded | Intent
FromSlot = Idle | Stale | _Needs | _Ends | _Said | _Watched | _SetUp | Importing | Secede
Outcome = Result | Raised
UNORDERED = Ring, Sampled  # a process goes on to no task while any other message is unheard

INSTALLED = ""  # in `Context.code`: the files after it are others', and hide no installed module
OUTDATED_PLUGIN = b"outdated"  # in place of one that the state folder has an old version of
OUTDATED_FILE = (  # likewise, for any other upload. As a module, it raises by itself
    b"raise ImportError(__name__ + ' must be uploaded again: "
    b"the scheduler was started from an older copy of its state folder')"
)
NO_SUCH_PLUGIN = "there is no such plugin"  # why an empty one is refused
TEARDOWN_SECONDS = 30.0  # at most
DISK_FAILED_EXIT = 75  # how a task process ends when the spill file refuses its result
