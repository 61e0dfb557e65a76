"""What operators see: the answers to the `status`, `explain` and `report` questions.

Times are seconds since the Unix epoch, and sizes are bytes. GroupReport, JobError and TaskTime
are also stored in state folders, so a field may only be added to them, with a default.
"""

from __future__ import annotations

from msgspec import Struct, field


class Totals(Struct):
    """Counters since the scheduler started."""

    tasks_finished: int = 0  # users' tasks, counting each step of a fused chain
    tasks_recomputed: int = 0
    tasks_restarted: int = 0  # because running tasks did not fit in memory together
    bytes_copied: int = 0
    bytes_refetched: int = 0  # copied to a worker that had dropped the same result
    bytes_dropped: int = 0
    bytes_spilled: int = 0
    bytes_read_back: int = 0
    paused_seconds: float = 0.0
    drops_unconfirmed: int = 0  # proposed drops that no other holder vouched for in time
    workers_lost: int = 0
    policy_errors: int = 0
    jobs_failed: int = 0
    slot_seconds_running: float = 0.0
    slot_seconds_memory: float = 0.0  # a slot had a task, which waited for this
    slot_seconds_disk: float = 0.0
    slot_seconds_copies: float = 0.0
    bytes_exchanged: int = 0  # gathered for the outputs of joins, sorts and rechunks
    bytes_between_zones: int = 0  # of those, and of those copied


class WorkerView(Struct):
    name: str
    address: str
    host: str
    state: str  # "running", "paused", "retiring" or "silent"
    paused: str  # the reason
    slots: int
    tasks: int  # sent to it and not finished
    results: int
    memory_limit: int
    overhead: int
    task_memory: int
    in_memory: int
    on_disk: int
    peak: int  # the most that the node has measured itself holding
    spilled: int
    read_back: int
    paused_seconds: float
    unclaimed: int = 0  # bytes that this state folder does not know
    silent: float = 0.0  # seconds since its last heartbeat, if that is overdue
    slow: str = ""  # what is much slower there than on most workers, if anything
    slow_task: float = (
        0.0  # times as long as its siblings that one took, if that alone sidelines it
    )
    environment: str = ""  # its id
    packed: int = 0  # the plain size of the results that are packed in its memory
    zone: str = ""
    actors: int = 0
    paged: int = 0  # the part of `on_disk` that is running tasks' own memory


class LostWorker(Struct):
    """A worker that left without retiring, and has not come back."""

    name: str
    address: str
    host: str
    time: float
    reason: str


class AwaitedWorker(Struct):
    """A worker that is lost or can't be read, with results that no other has or can make."""

    name: str
    address: str
    results: int  # that are needed,
    example: str  # and the name of one


class JobError(Struct):
    """One of a job's errors. The first has the others."""

    task: str  # the first that raised it
    text: str
    traceback: str = ""  # only in a report
    tasks: int = 1  # that failed with it, or because an input did
    similar: int = 0  # further ones, whose error has its class and line but another text
    others: list[JobError] = []
    followed: int = 0  # in the first: the job's tasks that could not run, since an input failed


class TaskTime(Struct):
    """One of the user's tasks, however it was fused."""

    name: str
    worker: str
    seconds: float
    running: bool = False


class Paging(Struct):
    """A job's tasks that are being paged now."""

    task: TaskTime  # the one that has most on disk
    tasks: int
    on_disk: int


class Straggler(Struct):
    """A job's slowest task, if it takes far longer than those like it."""

    task: TaskTime
    others: int  # that have finished,
    usual: float  # and their mean seconds


class Obstacle(Struct):
    """A ready task that no worker in the cluster could run."""

    task: str
    resources: dict[str, float]  # that it needs
    workers: list[str]  # that it is tied to
    offered: dict[str, float] | None  # the most of each on one of those; None if none is here
    stops_job: bool = False  # none of the job's other tasks is running
    to_resume: str = ""  # its job's id, if it only waits for its user after a restore


class Stage(Struct):
    """The kind of task that has most of the work that is under way."""

    name: str
    done: float  # the share of its tasks
    left: float | None  # seconds, for it and the other kinds that have begun
    to_come: int  # further kinds, none of whose tasks has finished


class JobView(Struct):
    id: str  # "SESSION-JOB"
    name: str
    user: str
    state: str  # "running", "finished", "failed" or "cancelled"
    started: float
    seconds: float
    tasks: int
    finished: int
    held: int  # bytes of its results that exist now, counting every copy
    failed: int = 0  # tasks, with those that failed because an input did
    error: JobError | None = None
    done: float = 0.0  # the share of its work, by the time that its tasks take
    left: float | None = None  # seconds at its present pace, if that can be told
    straggler: Straggler | None = None
    obstacle: Obstacle | None = None
    on_full_cores: float | None = None  # the share of its running tasks that computed on them
    running_on: int = 0  # runs that are no longer wanted, and have yet to end
    in_io: float = 0.0  # the shares of its running tasks that waited for a disk,
    asleep: float = 0.0  # or for anything else but a core
    bytes_copied: int = 0
    bytes_refetched: int = 0
    max_slots: int = 0  # that its user may now hold, or 0 for all
    is_queued: bool = False  # it is a script that waits for a worker
    is_guess: bool = False  # `done` is, since much of the work left is of a kind not yet timed
    stage: Stage | None = None
    paging: Paging | None = None

    @property
    def shown_state(self) -> str:
        if self.is_queued:
            return "queued"
        return "stuck" if self.obstacle and self.obstacle.stops_job else self.state


class ResultView(Struct):
    name: str
    user: str
    size: int
    copies: int
    waiters: int
    reads: int = 0  # tasks of any job that took it, and no longer wait


class Decision(Struct):
    time: float
    action: str  # "add", "drop", "keep", "spill", "page", "cut", "recompute", "pause", "lost", ...
    name: str  # of the result; "" if it concerns only a worker
    worker: str
    reason: str


class UserView(Struct):
    name: str
    has_token: bool = False
    weight: float = 1.0
    clients: int = 0
    stored: int = 0  # in the state folder
    state_quota: int = 0  # 0 for the default
    kept: int = 0  # its results on workers, counting every copy
    kept_quota: int = 0
    running_jobs: int = 0
    slots: int = 0  # that its tasks hold
    min_slots: int = 0
    max_slots: int = 0  # 0 for all


class Storage(Struct):
    """The state folder."""

    free: int = 0  # on its disk
    error: str = ""  # why it can't be written
    full: bool = False  # its largest user can add little more
    largest_user: str = ""
    largest_stored: int = 0
    outdated: list[str] = []  # datasets that changed after this copy of the folder was made
    suspended: int = 0  # users' tokens that may have been revoked since then


class Standbys(Struct):
    in_step: list[str]  # the addresses of those that could take over now
    behind: list[str]
    etcd_down: list[str] = []  # members that don't answer, or are another etcd's
    parted: list[str] = []  # schedulers that have acknowledged writes that the leader lacks
    dashboards: list[str] = []  # where each standby would serve its dashboard


class PluginView(Struct):
    name: str
    owner: str
    is_for_everyone: bool  # or else only for its owner's tasks
    scope: str  # "worker" or "process", once a worker has set it up
    size: int  # the most memory that one set-up holds, without its imports
    lost_teardowns: dict[str, str]  # why, by worker
    has_rows: bool  # tasks have been seen to add to what its teardown names
    is_registered: bool


class StoreView(Struct):
    url: str
    results: int
    size: int
    unstored: int  # published results that it does not have yet
    error: str  # that the scheduler last had from it
    worker_errors: dict[str, str]  # of a few, by name


class EnvironmentView(Struct):
    """One that has workers, or is in want of some."""

    id: str
    name: str
    versions: dict[str, str]
    workers: int
    slots: int
    running_jobs: int
    wanted_workers: int


class Status(Struct):
    time: float
    started: float
    recovering: bool
    clients: int
    tasks: int  # known to the scheduler, with a fused chain as one
    policies: list[str]
    totals: Totals
    workers: list[WorkerView]
    jobs: list[JobView]  # running, lately failed, holding the most, and latest ended
    largest: list[ResultView]
    hottest: list[ResultView]
    decisions: list[Decision]  # the latest, oldest first
    longest_cycle: float = 0.0  # seconds, of the policy loop
    longest_stall: float = 0.0  # seconds for which the scheduler did not listen
    storage: Storage = field(default_factory=Storage)
    standbys: Standbys | None = None  # None for a scheduler that runs alone
    users: list[UserView] = []  # those who keep the most first
    lost: list[LostWorker] = []
    wanted_workers: int = 0  # for its backlog, and the results that it keeps
    awaited: list[AwaitedWorker] = []
    plugins: list[PluginView] = []
    store: StoreView | None = None
    environments: list[EnvironmentView] = []
    failing_policies: list[str] = []
    unfenced: list[str] = []  # lost workers that may still be running tasks, which others wait for


class Holder(Struct):
    worker: str
    on_disk: bool


class Explanation(Struct):
    """`explain` answers with a list of these: one for each user's task of that name."""

    name: str
    user: str
    job: str
    state: str  # "released", "waiting", "queued", "running", "finished", "failed" or "forgotten"
    size: int
    holders: list[Holder]
    waiter_count: int
    waiters: list[str]  # the first few
    decisions: list[Decision]
    exchanged: int = 0  # for an exchange, the bytes of all its outputs
    error: str = ""
    stored_as: str = ""  # the name of its object in the store


class SlotTime(Struct):
    """Seconds, by what a slot was doing for a job."""

    running: float = 0.0
    memory: float = 0.0  # it had one of the job's tasks, which waited for this
    disk: float = 0.0
    copies: float = 0.0
    starting: float = 0.0  # for a task process to start, or to load what tasks share
    turn: float = 0.0  # a task was ready, and other jobs had the slots
    silent: float = 0.0  # its task was on a worker that had stopped answering
    dispatch: float = 0.0  # a task was ready and a slot was free, but they had not met
    client: float = 0.0  # no task was ready, and more were still to be submitted
    idle: float = 0.0  # no task was ready


class GroupReport(Struct):
    name: str
    tasks: int = 0
    seconds: float = 0.0  # in tasks
    peak_bytes: int = 0  # of its results in memory at once, counting every copy
    bytes_copied: int = 0
    bytes_spilled: int = 0
    recomputed: int = 0
    bytes_exchanged: int = 0
    restarts: int = 0  # for want of memory
    slot_time: SlotTime = field(default_factory=SlotTime)  # as far as `starting`
    running: list[float] = []  # slots, on average, in each step of the timeline
    waiting: list[float] = []
    runs: int = 0  # as `tasks`, but with a chain as one
    starting: float = 0.0  # of `slot_time.running`, in imports or loading what tasks share
    slowest: list[TaskTime] = []  # first
    looks: int = 0  # at its running tasks,
    on_full_cores: int = 0  # that found one computing, on a machine with no core to spare,
    in_io: int = 0  # waiting for a disk,
    asleep: int = 0  # or waiting for anything else but a core
    bytes_refetched: int = 0  # of those copied, to a worker that had dropped the same result
    paged: int = 0  # runs whose own memory was paged to disk,
    bytes_paged: int = 0
    paging: float = 0.0  # and the seconds that it cost them
    cut: int = 0  # runs that worked in batches, to fit in memory
    batches: int = 0
    bytes_cut: int = 0  # that went through the disk
    cutting: float = 0.0
    bytes_between_zones: int = 0  # of those copied and exchanged


class Report(Struct):
    job: JobView
    peak_bytes: int
    groups: list[GroupReport]  # in the order in which they were submitted
    slot_time: SlotTime = field(default_factory=SlotTime)  # summed over the cluster's slots
    step: float = 0.0  # seconds
    timeline: list[SlotTime] = []  # slots, on average, in each step since the job started
    blocked: float = 0.0  # seconds in which all its tasks waited for results from elsewhere
    unserved: float = 0.0  # seconds in which the cluster had no workers, or no scheduler
    slow: list[str] = []  # machines that were slow while it ran, each with what was
    is_script: bool = False  # a submitted one, which holds no slot, so counts as blocked
    cache: dict[str, int] = {}  # its cached tasks, by `protocol.recall.OUTCOMES`
