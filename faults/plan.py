"""What a seed stands for: a cluster, the work that it is given, and the faults that it meets."""

from __future__ import annotations

from dataclasses import dataclass, replace
from random import Random

from slackwater.config.limits import GIB, MIB

SCHEDULER = "scheduler"
STANDBYS = ("s0", "s1", "s2")  # the schedulers of a cluster that has several
ETCD = ("e0", "e1", "e2")
CLIENTS = ("c0", "c1", "c2")
# The seconds in which faults begin, for each kind of work: enough for several of its jobs.
FAULT_SECONDS = {
    **dict.fromkeys(("graphs", "oversized", "large"), 6),
    **dict.fromkeys(("tables", "crowded", "lake", "outgrown"), 15),
    **dict.fromkeys(("together", "outside", "actors"), 10),
    "kept": 6,
    "webs": 8,
    "wide": 30,
    "shuffles": 30,
}
MOST_TASK_KILLS = 2  # a third crash of one task may be blamed on it
FIRST_LARGE_SEED = 1_000_000  # from here on, nodes, results and graphs are large
FIRST_WIDE_SEED = 2_000_000  # from here on, workers have 8 to 32 slots, and parts are 128 MiB
FIRST_STANDBY_SEED = 3_000_000  # from here on, nodes are small again, and there are standbys
FIRST_TOGETHER_SEED = 4_000_000  # from here on, jobs use locks, queues, plugins and tasks of tasks
FIRST_CROWDED_SEED = 5_000_000  # from here on, exchanges spill, on workers of a few slots
FIRST_KEEPING_SEED = 6_000_000  # from here on, faults aim at what must be kept
FIRST_WEB_SEED = 7_000_000  # from here on, most jobs are random graphs with many outputs
FIRST_SICK_SEED = 8_000_000  # from here on, machines are slow, and nothing else goes wrong
FIRST_OUTSIDE_SEED = 9_000_000  # from here on, jobs clear folders, write files and append rows
FIRST_SPOT_SEED = 10_000_000  # from here on, machine after machine vanishes during exchanges
FIRST_LAKE_SEED = 11_000_000  # from here on, jobs use Parquet files and lookup tables
FIRST_OUTGROWN_SEED = 12_000_000  # from here on, tasks need more memory than any worker has
FIRST_ACTOR_SEED = 13_000_000  # from here on, jobs call actors, and long tasks have side effects
OUTGROWN_CAP = 384 * MIB
SPOT_NODES = 6
LARGE_CAPS = (1024, 1280, 1536)

# Some promises show only when their fault comes alone. Other seeds are "mixed".
PROFILE_PERIOD = 20
PROFILES = {
    0: "calm",
    2: "restart",
    4: "drain",
    6: "full",
    8: "dead-client",
    10: "lasting-cut",
    11: "state",
    12: "restart",
    14: "outage",
    15: "handover",
    16: "harmless",
    18: "damaged-copy",
    19: "routed",
}
WEB_PROFILES = PROFILES | {1: "takeover", 6: "calm", 13: "succession", 14: "restart"}
STANDBY_PROFILES = ("takeover", "split", "old-disks", "succession")
TOGETHER_PROFILES = (
    *("calm", "remembering", "restart", "remembering", "takeover"),
    *("harmless", "remembering", "split", "routed", "succession"),
)
OUTSIDE_PROFILES = ("no-scheduler", "kills", "remembering", "harmless", "kills", "succession")
LAKE_PROFILES = ("kills", "remembering", "restart", "takeover", "harmless", "succession")
ACTOR_PROFILES = (
    *("calm", "restart", "sick", "drain"),
    *("takeover", "harmless", "kills", "remembering"),
)
DISK_PROFILES = ("literals", "etcd-backup", "full-disks")  # these have standbys too
KEEPING_PROFILES = ("absence", *DISK_PROFILES)
# A network namespace a machine, and no proxies.
ROUTED = ("outage", "routed", "spot", *STANDBY_PROFILES, *DISK_PROFILES)
MIXED = {
    "kill": 6,
    "freeze": 4,
    "terminate": 2,
    "retire": 2,
    "kill-task": 2,
    "damage-spill": 4,
    "fail-disk": 2,
    "cut-worker": 4,
    "isolate": 3,
    "cut-peers": 3,
    "cut-client": 3,
    "corrupt-wire": 2,
    "restart": 3,
    "restart-stale": 1,
    "damage-state": 1,
    "stall": 2,
    "supersede": 1,
    "twin": 1,
    "garbage": 1,
}
# These destroy no copy, so even a result that has only one and can't be made again must survive.
_HARMLESS = ("freeze", "cut-worker", "isolate", "cut-peers", "cut-client", "restart", "stall")
_WITHOUT_PROXIES = ("kill", "kill", "freeze", "retire", "kill-task", "damage-spill", "restart")
MISTAKES = ("mistake-state",)  # wrong starts that serve, until they are put right
FORGETTING = ("restart-stale", "supersede", *MISTAKES)  # may lose acknowledged work
RESTARTING = ("restart", "damage-state", *FORGETTING)
TAKEOVERS = {
    "kill-leader": ("same", "old", "empty"),
    "stop-leader": ("",),
    "freeze-leader": ("",),
    "cut-leader": ("both", "out", "in", "peers", "peers", "to-peers", "from-peers", "port"),
    "lose-standbys": ("alone", "and-leader"),
    "lose-all": ("old", "empty"),
    "freeze-etcd": ("minority", "majority"),
}
DISK_FAULTS = {
    "damage-literal": ("leader", "standby"),
    "fill-disk": ("leader", "standbys", "all"),
    "restore-etcd": ("",),
    "mistake-etcd": ("old",),
}
OF_STANDBYS = TAKEOVERS | DISK_FAULTS
# How badly: in bytes a second, or in programs that share the machine's one core.
SICKNESSES = {
    "slow-disk": (3 * MIB, 10 * MIB, 30 * MIB),
    "slow-link": (2 * MIB, 6 * MIB, 25 * MIB),
    "slow-cpu": (2, 4),
}
COURSES = ("throughout", "from-halfway", "recovering")
_SOMETIMES_SICK = ("mixed", "harmless", "routed")  # beside their other faults
_CUTS = ("both", "out", "in", "reset")
_MANNERS = {
    **OF_STANDBYS,
    "kill": ("old", "empty", "damaged"),
    "damage-spill": ("overwrite", "truncate"),
    "damage-state": ("flip", "flip", "overwrite", "truncate", "remove"),
    "restart-stale": ("old", "empty"),
    "mistake-state": ("old", "empty"),
    "drop-packets": ("both", "out", "in", "peers", "port", "port"),
    **dict.fromkeys(("cut-worker", "isolate", "cut-peers", "cut-client"), _CUTS),
}
_AWAY = ("freeze", "cut-worker", "isolate")
SILENCES = (*_AWAY, "drop-packets")  # which keep a worker from the scheduler
_DELAYS = (*_AWAY, "stall", "cut-peers", "cut-client", "fail-disk")
_OF_SCHEDULER = (*RESTARTING, *OF_STANDBYS, "stall", "twin")


@dataclass(frozen=True)
class NodePlan:
    name: str
    host: str
    memory_limit: int
    slots: int = 1
    spill_limit: int = 0


@dataclass(frozen=True)
class Fault:
    at: float
    kind: str
    victim: str
    manner: str
    seconds: float
    rate: int = 0  # of a sickness

    def __str__(self) -> str:
        how = f"{self.manner} at {self.rate}" if self.rate else self.manner
        return f"{self.at:.2f}s {self.kind} {self.victim} {how} for {self.seconds:.2f}s"


@dataclass(frozen=True)
class Plan:
    seed: int
    profile: str
    nodes: list[NodePlan]
    faults: list[Fault]
    work: str = "graphs"  # a key of `faults.mixes.MIXES`
    standbys: int = 0

    @property
    def schedulers(self) -> tuple[str, ...]:
        return STANDBYS[: 1 + self.standbys] if self.standbys else (SCHEDULER,)

    @property
    def routed(self) -> bool:
        # The proxies can't tell which worker asks for an exchange's sections.
        exchanging = self.work in ("tables", "crowded")
        return self.profile in ROUTED or (self.profile in ("lasting-cut", "sick") and exchanging)


def make_plan(seed: int) -> Plan:
    random = Random(seed)
    profile = _profile(seed)
    work = _work(seed, profile)
    nodes = _nodes(random, profile, work)
    faults = [_fault(random, kind, nodes, work) for kind in _kinds(random, profile)]
    if profile == "handover":  # the worker is told to stop while there is no scheduler
        faults[1] = replace(faults[1], at=faults[0].at + faults[0].seconds / 2)
    if profile == "damaged-copy":  # then the holder of the good copies leaves
        first, second = random.sample(nodes, 2)
        faults[0] = replace(faults[0], victim=first.name)
        faults[1] = replace(faults[1], victim=second.name, at=faults[0].at + 0.5)
    if profile == "absence":  # for less than its results are waited for; a restart comes meanwhile
        faults[0] = away = replace(faults[0], seconds=random.uniform(12, 24))
        faults[1:] = [replace(each, at=away.at + random.uniform(0, 7)) for each in faults[1:]]
    if profile == "no-scheduler":  # for longer than a lease
        faults = [replace(each, seconds=random.uniform(5, 20)) for each in faults]
    if profile == "spot":
        faults = _vanishings(random, nodes, FAULT_SECONDS[work])
    standbys = random.randint(1, 2) if profile in (*STANDBY_PROFILES, *DISK_PROFILES) else 0
    faults += _sicknesses(Random(f"sick-machine-{seed}"), profile, nodes, work)
    return Plan(seed, profile, nodes, sorted(faults, key=lambda fault: fault.at), work, standbys)


def _vanishings(random: Random, nodes: list[NodePlan], span: float) -> list[Fault]:
    """Each is silent until after it has been given up, and the next may begin before that."""
    gap, names = random.uniform(2.5, 5), random.sample([each.name for each in nodes], len(nodes))
    return [
        Fault((turn + random.random()) * gap, "vanish", names[turn % len(names)], "empty", 5.0)
        for turn in range(int(span / gap))
    ]


def _sicknesses(random: Random, profile: str, nodes: list[NodePlan], work: str) -> list[Fault]:
    counts = (1, 1, 2, 3) if profile == "sick" else (0, 1) if profile in _SOMETIMES_SICK else (0,)
    faults, span = [], FAULT_SECONDS[work]
    for kind in random.sample(list(SICKNESSES), random.choice(counts)):
        course, rate = random.choice(COURSES), random.choice(SICKNESSES[kind])
        at = {"throughout": 0, "from-halfway": span / 2}.get(course, random.uniform(0, span / 2))
        seconds = random.uniform(4, 12) if course == "recovering" else 0
        faults.append(Fault(at, kind, random.choice(nodes).name, course, seconds, rate))
    return faults


def _profile(seed: int) -> str:
    if seed >= FIRST_ACTOR_SEED:
        return ACTOR_PROFILES[seed % len(ACTOR_PROFILES)]
    if seed >= FIRST_LAKE_SEED:
        return LAKE_PROFILES[seed % len(LAKE_PROFILES)]
    if seed >= FIRST_SPOT_SEED:
        return "spot"
    if seed >= FIRST_OUTSIDE_SEED:
        return OUTSIDE_PROFILES[seed % len(OUTSIDE_PROFILES)]
    if seed >= FIRST_SICK_SEED:
        return "sick"
    if seed >= FIRST_WEB_SEED:
        return WEB_PROFILES.get(seed % PROFILE_PERIOD, "mixed")
    if seed >= FIRST_KEEPING_SEED:
        return KEEPING_PROFILES[seed % len(KEEPING_PROFILES)]
    if FIRST_TOGETHER_SEED <= seed < FIRST_CROWDED_SEED:
        return TOGETHER_PROFILES[seed % len(TOGETHER_PROFILES)]
    if FIRST_STANDBY_SEED <= seed < FIRST_TOGETHER_SEED:
        return STANDBY_PROFILES[seed % len(STANDBY_PROFILES)]
    return PROFILES.get(seed % PROFILE_PERIOD, "mixed")


def _work(seed: int, profile: str) -> str:
    if profile == "full":
        return "oversized"
    if profile == "spot":
        return "shuffles"
    if seed >= FIRST_ACTOR_SEED:
        return "actors"
    if seed >= FIRST_LAKE_SEED:
        return "outgrown" if seed >= FIRST_OUTGROWN_SEED else "lake"
    if seed >= FIRST_OUTSIDE_SEED:
        return "outside"
    if seed >= FIRST_SICK_SEED:
        return "tables" if seed % 3 == 2 else "graphs"
    if seed >= FIRST_WEB_SEED:
        return "tables" if seed // PROFILE_PERIOD % 3 == 2 else "webs"
    if seed >= FIRST_KEEPING_SEED:
        return "kept"
    if seed >= FIRST_TOGETHER_SEED:
        return "crowded" if seed >= FIRST_CROWDED_SEED else "together"
    if FIRST_LARGE_SEED <= seed < FIRST_STANDBY_SEED:
        return "wide" if seed >= FIRST_WIDE_SEED else "large"
    return "tables" if seed // PROFILE_PERIOD % 2 else "graphs"


def _kinds(random: Random, profile: str) -> list[str]:
    if profile in STANDBY_PROFILES:
        return _takeover_kinds(random, profile)
    kinds = {
        "mixed": random.choices(list(MIXED), list(MIXED.values()), k=random.randint(4, 8)),
        "restart": ["restart", "restart", "stall"],
        "no-scheduler": ["restart", "stall"],
        "kills": ["kill", "kill", "kill", "restart"],
        "drain": [random.choice(("terminate", "retire"))],
        "dead-client": ["kill-client", "kill", "abandon"],
        "lasting-cut": ["part-peers"],
        "state": ["damage-state", random.choice(("mistake-state", "mistake-state", "kill"))],
        "outage": ["drop-packets"] * random.randint(1, 2),
        "handover": ["restart", "terminate"],
        "harmless": [*random.choices(_HARMLESS, k=random.randint(4, 7)), "retire"],
        "damaged-copy": ["damage-spill", random.choice(("terminate", "retire"))],
        "routed": [*random.choices(_WITHOUT_PROXIES, k=3), "drop-packets"],
    }.get(profile, [])
    if profile in KEEPING_PROFILES:
        kinds = {
            "absence": [random.choice(_AWAY), *["restart"] * random.randint(0, 1)],
            "literals": ["damage-literal", "damage-literal", "kill-leader"],
            "etcd-backup": [random.choice(("restore-etcd", "mistake-etcd"))],
            "full-disks": ["fill-disk"],
        }[profile]
    if profile == "remembering":  # no lock can keep its promise once its state folder is lost
        remembering = [kind for kind in MIXED if kind not in FORGETTING]
        kinds = random.choices(remembering, [MIXED[kind] for kind in remembering], k=8)
    while kinds.count("kill-task") > MOST_TASK_KILLS:
        kinds.remove("kill-task")
    return kinds


def _takeover_kinds(random: Random, profile: str) -> list[str]:
    of_workers = [kind for kind in _WITHOUT_PROXIES if kind != "restart"]
    return {
        "takeover": ["kill-leader", random.choice(("kill-leader", "stop-leader"))],
        "split": ["cut-leader", random.choice(("cut-leader", "freeze-leader", "freeze-etcd"))],
        "old-disks": ["lose-standbys", "lose-all"],
        "succession": [*random.choices(list(TAKEOVERS), k=3), *random.sample(of_workers, 3)],
    }[profile]


def _nodes(random: Random, profile: str, work: str) -> list[NodePlan]:
    if work in ("large", "wide", "crowded"):
        return [_large_node(random, index, work) for index in range(3)]
    if profile == "spot":
        return [NodePlan(f"w{at}", f"127.0.0.{2 + at}", 320 * MIB) for at in range(SPOT_NODES)]
    if work == "outgrown":
        return [NodePlan(f"w{at}", f"127.0.0.{2 + at}", OUTGROWN_CAP) for at in range(3)]
    count, machines = random.randint(3, 5), random.randint(2, 3)
    nodes = []
    for index in range(count):
        cap = random.choice((128, 160, 192, 256))
        slots = random.randint(1, 2) if cap == 256 else 1
        if work in (
            "tables",
            "together",
            "lake",
            "actors",
        ):  # for pandas and Arrow, or tasks that wait
            cap += 160 * slots
        cramped = profile == "full" or (profile == "mixed" and index == 0 and random.random() < 0.5)
        host = f"127.0.0.{2 + index % machines}"
        nodes.append(NodePlan(f"w{index}", host, cap * MIB, slots, 8 * MIB if cramped else 0))
    return nodes


def _large_node(random: Random, index: int, work: str) -> NodePlan:
    name, host = f"w{index}", f"127.0.0.{2 + index % 2}"
    if work == "large":
        return NodePlan(name, host, random.choice(LARGE_CAPS) * MIB, random.randint(1, 2))
    if work == "crowded":
        return NodePlan(name, host, GIB, random.randint(3, 5))
    slots = random.choice((8, 16, 32))
    return NodePlan(name, host, 2 * GIB + slots * 64 * MIB, slots)


def _fault(random: Random, kind: str, nodes: list[NodePlan], work: str) -> Fault:
    victim, manner = random.choice(nodes).name, random.choice(_MANNERS.get(kind, ("",)))
    seconds = random.uniform(0.05, 1.5)
    if kind in _OF_SCHEDULER:
        victim = SCHEDULER
    elif kind == "cut-client":
        victim = random.choice(CLIENTS)
    # Silences fall on both sides of the 4 s after which a worker or a transfer is given up.
    if kind == "mistake-state" or (kind in _DELAYS and random.random() < 0.5):
        seconds = random.uniform(4, 10)
    if kind in ("freeze-leader", "freeze-etcd", "cut-leader"):  # on both sides of the 3 s lease
        seconds = random.uniform(1, 10)
    if kind == "drop-packets":
        seconds = random.uniform(30, 40)
        if manner != "port":
            victim = random.choice((victim, victim, SCHEDULER, CLIENTS[0]))
    return Fault(random.uniform(0.3, FAULT_SECONDS[work]), kind, victim, manner, seconds)
