"""The messages about tasks and their code, on the link between a worker and the scheduler."""

from __future__ import annotations

from math import inf

from slackwater.protocol.base import Failure, Fence, Message, Output, Record, ScriptEnded
from slackwater.protocol.kits import Imports
from slackwater.protocol.memory import Detour
from slackwater.protocol.tokens import Tokens

Made = tuple[int, int, int, int]  # a result's key, checksum, basis and meaning, as in Done
Drawn = tuple[int, dict[int, str]]  # a key, and its Done.drew


class Input(Record):
    key: int
    size: int
    checksum: int
    hot: bool = False
    data: bytes | None = None
    single: bool = False  # one of a kind, and held or taken by several: likely to be used again
    stays: bool = False  # see Done.stays
    is_section: bool = False  # an exchange's output, which is gathered from its blocks
    is_one_of_many: bool = False  # hot results of its group, which are likely partitions


class Run(Message):
    key: int
    priority: int  # higher starts first, and then the lower key
    payload: bytes
    inputs: list[Input]
    steps: int
    size_hint: int  # what similar tasks returned, or 0
    scratch: int  # the memory that similar tasks usually needed, or 0
    writes_inputs: bool
    next_use: int  # the last task known to want the result, or 0, as a hint for eviction
    urgent: bool = False
    overflow: float = 0.0  # the share of results like this one that are not going to fit in memory
    bulk: int = 0  # the memory that this message takes to handle, if that must be reserved
    outline: bool = False  # payload and inputs are left out, until the worker sends Describe
    number: int = 0  # of this run. Each report on it, and each Recall of it, has that as `run`
    files: int = 0  # the newest uploaded file's version when it was submitted
    user: int = 0  # whose task it is, for sharing memory
    weight: float = 1.0
    group: int = 0  # to which its slot time is charged
    most_scratch: int = 0  # that any similar task has needed lately
    linger_ms: int = 0  # for which its Done may wait for others, as the scheduler is busy
    longest: int = 0  # seconds that a similar task of much scratch has run
    room_elsewhere: int = 0  # the most that any worker could give it, or 0 if it must not move
    took: float = 0.0  # the most seconds that a similar task has, or 0 if too few have ended
    age: float = 0.0  # seconds since it was submitted
    # Its particulars, which are set only if it has options or has finished before.
    sets_up: bool = False  # it runs in the parent of the task processes, which inherit what it did
    is_personal: bool = False  # if it `sets_up`: only for its user, who is no operator
    once: bool = False  # it is marked so, or a rank: once started, it ends in Done or Erred
    depth: int = 0  # deeper ones start first, since their parents wait for them
    logs: dict[str, int] | None = None  # as in Options
    repeatable: bool = False  # as in Options
    may_start_again: bool = False  # even after an effect: it is `repeatable`, or has retries
    alone: bool = False  # as in Options
    slots: int = 1  # that it takes
    gpus: float = 0.0
    devices: tuple[int, ...] = ()  # the numbers of those, once the worker has chosen them
    repeats: bool = False  # its task has finished before, or may have
    fence: Fence = Fence.NONE
    progress: bytes = b""  # from the Done of its first run
    is_optional: bool = False  # a spare run, or an input for those. For whoever reads the wire
    elders: tuple[int, ...] = ()  # whose guest it may be: see `task.guests`
    host: int = 0  # one of those, once the worker has chosen
    lists_reads: bool = False  # see `Done.read`


class Recall(Message):
    """Give these tasks back if they have not started.

    With `stop`, those that have started soon finish or are killed. `at_once` kills them now.
    """

    keys: list[int]
    stop: bool = False
    at_once: bool = False
    deserted: bool = False  # only because their client has ended, or an original is back
    runs: list[int] = []  # the number of each, or 0 for whichever the worker has


class Renew(Message):
    """Asks for a lease. Without one, a worker's tasks may not run."""

    asked: float  # on the worker's own clock
    seconds: float = 0.0  # that it must last, if the link is so slow that the usual won't do
    patience: float = inf  # seconds from now, past which only a unanimous truce will extend it


class Lease(Message):
    """For so long after that Renew, none of the worker's tasks is started elsewhere."""

    asked: float
    seconds: float
    stamp: float = 0.0  # see `protocol.truces`


class File(Message):
    """One version of an uploaded file. It comes before any Run that could use it."""

    name: str
    content: bytes
    version: int = 0  # rises with every upload to the cluster
    session: int = 0  # the uploader's, or 0 if that is not known
    user: int = 0  # the uploader, as in Run.user, or 0
    is_new: bool = False  # it was uploaded while this worker was connected
    user_name: str = ""


class TokenHolders(Message):
    """The users who have tokens of their own. On a new connection there are none."""

    users: frozenset[int]  # as in Run.user


class ForgetFile(Message):
    """No task can use this version any more. One of 0 follows the files of a new connection."""

    version: int


class Done(Message):
    key: int
    copy: int
    size: int
    checksum: int
    basis: int
    seconds: float
    data: bytes | None = None  # the result itself, if it is tiny
    scratch: int = 0  # the memory that it needed, unless that was very little
    writes_inputs: bool = False
    restarts: int = 0  # times that it was started again for want of memory
    meaning: int = 0  # see Serialized.meaning
    stays: bool = False  # the value is kept in the process that made it, and the bytes are a stub
    drew: dict[int, str] | None = None  # the marks of task/data/draws.py, each with its step's name
    had_effect: bool = False  # it was seen to write, remove, send or start a program
    run: int = 0
    progress: bytes = (
        b""  # small results of inner steps, if `data` is None: see task/data/progress.py
    )
    read_later_output: bool = False  # in a second run: see system/sources.py
    is_unique: bool = False  # a second run is known to give another value
    left_files: bool = False  # or objects, so a second run is one of the REPLAYS
    sent: bool = False  # it ran a program or sent a request, which no replay can leave out
    paged: Detour | None = None
    cut: Detour | None = None
    wrote: bytes = b""  # the `path_digest` of each file or object that it made, changed or removed
    uncovered: str = ""  # what it did that its `Cover` lacks, as in "looked at ..."
    imported: Imports | None = None  # unless its process has just told of the same ones
    read: bytes = b""  # in a script's later run: digests of the files and folders that it read from


class Outgrown(Record):
    """Another worker could give a task more."""

    size: int  # the least that it needs, with its inputs and its process
    scratch: int  # the part of that which it has been seen to take itself
    room: int  # the most that this worker could give


class Erred(Message):
    key: int
    failure: Failure
    run: int = 0
    had_effect: bool = False  # so a lack of memory is no reason to start it elsewhere
    left_files: bool = False  # as in Done
    sent: bool = False  # as in Done
    outgrown: Outgrown | None = None
    wrote: bytes = b""  # as in Done
    is_cut_off: bool = False  # it could not reach an object store, and has changed nothing else
    lacks_home: bool = False  # it was refused unbegun, and must run in a tied plugin's process


class Returned(Message):
    """Tasks that this worker gives back, unfinished."""

    keys: list[int]
    crashes: int = 0  # times that each has ended its process here, which may have lost an input
    made: int = 0  # the checksum of a run that did finish, beside a copy that it must not replace
    had_effect: bool = False  # of that run, as in Done
    runs: list[int] = []  # the number of each


class Recorded(Message):
    """Follows a worker's reports, and is sent back once all of those are on record."""

    place: int  # as the worker counts


class Seceded(Message):
    """A running task waits for others, and takes no slot from now on."""

    key: int


class Restarting(Message):
    """A task that had a client is to begin again on its worker. This is sent back once the tasks
    that it had submitted have ended, unless it is recalled."""

    key: int
    run: int
    is_for_memory: bool = False  # so it fails instead if one of those has had an effect


STOPPED_FOR_MEMORY = "was stopped, because its worker had no room"


def effect_not_repeated(failure: Failure) -> Failure:
    text = (
        f"{failure.text}. It, or a task that it submitted, had had a side effect, or had used a "
        "connection that may have carried one, so it was not started again. Give it resources "
        "that keep other tasks off its worker or, if that may be done twice, give it retries or "
        "annotate it repeatable"
    )
    return Failure(failure.cause, text, task=failure.task)


class Acted(Message):
    """A task that is running, or has just been stopped, has had an effect. It is sent once."""

    key: int


class ChildActed(Message):
    """A task that this running one has submitted, however indirectly, has had an effect."""

    key: int


class Crawling(Message):
    """A worker's machine has just cost these running tasks most of their time."""

    keys: list[int]
    lost: float  # seconds, of all of them together, unless this was the first such measurement
    times: float  # as long as they would have taken


class MayLeave(Message):
    """Another machine would take these tasks, should the worker give them back in mid-run."""

    keys: list[int]


class Leave(Message):
    """Stop these runs and give them back, unless they have had a side effect."""

    runs: list[int]  # their numbers
    reason: str  # for their users


class Describe(Message):
    """Asks for the whole of a Run that came in outline, now that there is room for it."""

    key: int


_OfRuns = Restarting | ChildActed | MayLeave | Leave
ToTasks = Run | Recall | Lease | File | ForgetFile | TokenHolders | Tokens | Recorded | _OfRuns
_Ends = Done | Erred | Returned | ScriptEnded
_News = Seceded | Acted | Crawling
FromTasks = _Ends | _News | Describe | Renew | Output | Tokens | Recorded | Restarting
