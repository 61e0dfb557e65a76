"""The part of a worker's record that names no task and no result."""

from __future__ import annotations

from dataclasses import dataclass, field

from slackwater.core.state.slowness import Slowness
from slackwater.protocol.coordination import Process
from slackwater.protocol.workers import Health


@dataclass(slots=True, eq=False, repr=False)
class WorkerStatus:
    """What a worker is, how it is faring, and how full it is."""

    name: str
    address: str
    host: str
    process: int
    slots: int  # without those that strays take, but at least 1
    memory_limit: int
    versions: dict[str, str]
    health: Health
    heard: float = 0.0  # on the clock of time spent listening
    resources: dict[str, float] = field(default_factory=dict)
    identity: Process | None = None
    alive: bool = True
    open: bool = True  # alive, and not paused, silent, retiring or shunned
    silent: bool = False  # for longer than between two heartbeats, though it is not yet given up
    environment: str = ""  # as `environment_of` gives it
    zone: str = ""
    domain: str = field(init=False)  # see `core.state.domains`
    retiring: bool = False
    shunned: bool = False  # its data links or its tasks fail, so it gets no work for a while
    shunned_for: str = ""
    times_shunned: int = 0
    missed: bool = False  # while it was shunned, by a task that no other worker can run
    is_ahead: bool = False  # of a shuffle's other readers, so it takes no task: see `Piling`
    unreachable: bool = False  # the scheduler has lately failed to read from it
    in_memory: int = 0
    spilled_bytes: int = 0  # of the results in `on_disk`
    capacity: int = 0  # for results in memory and on disk, short of pausing
    busy_since: float = 0.0  # when it last finished a task, or was sent one while it had none
    slow: Slowness | None = None  # see `core.state.speeds`, which keeps the next three as well
    spared: Slowness | None = None  # that, or a lagging disk or link: it passes tasks on
    pace: float = 1.0  # its latest tasks' time over their siblings',
    pace_lapses: float = 0.0  # and until when that is held against it
    one_slow_task: bool = False  # is all that its pace rests on, so the task may be to blame
    overdue: float = 0.0  # seconds that tasks lost here by its fault, until its machine is charged
    computing: float = 0.0  # the share of its running tasks that lately wanted a core
    fetched_far: bool = False  # from another machine, so its network rate is that of the link
    stray_slots: int = 0
    all_slots: int = field(init=False)
    lease_ends: float = float("-inf")  # the latest that it was granted; a truce may go on longer
    asked_bytes: int = 0
    refused_at: float = float("-inf")  # a task, for lack of room
    declined_at: float = float("-inf")
    disk_failed_at: float = float("-inf")  # as its latest such Offer said
    sending: int = 0

    def __post_init__(self) -> None:
        self.all_slots, self.domain = self.slots, self.host

    @property
    def slowness_text(self) -> str:
        slow = self.slow._replace(tasks=1.0) if self.slow and self.one_slow_task else self.slow
        if slow is None or max(slow) == 1:
            return ""
        is_cpu = slow.tasks > 1 and self.computing > 0.5
        return f"its CPU is slow or shared: {slow}" if is_cpu else str(slow)

    @property
    def stored(self) -> int:
        return self.in_memory + self.spilled_bytes

    @property
    def is_taken_by_strays(self) -> bool:
        return self.stray_slots >= self.all_slots

    @property
    def load(self) -> float:
        """The share of its room for results that is taken or promised."""
        return (self.in_memory + self.asked_bytes) / (self.health.room or self.memory_limit)
