"""What a seed stands for: a cluster, and the faults that it meets."""

from __future__ import annotations

from dataclasses import dataclass
from random import Random

from slackwater.config.limits import MIB

SCHEDULER = "scheduler"
CLIENTS = ("c0", "c1", "c2")
FAULT_SECONDS = 6.0  # in which faults begin
MOST_TASK_KILLS = 2  # a third crash of one task may be blamed on it
FIRST_LARGE_SEED = 1_000_000  # from here on, nodes, results and graphs are large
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
    12: "restart",
}
MIXED = {
    "kill": 6,
    "freeze": 4,
    "terminate": 2,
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
    "stall": 2,
    "supersede": 1,
    "twin": 1,
    "garbage": 1,
}
FORGETTING = ("restart-stale", "supersede")  # may lose acknowledged work
_CUTS = ("both", "out", "in", "reset")
_MANNERS = {
    "kill": ("old", "empty", "damaged"),
    "damage-spill": ("overwrite", "truncate"),
    "restart-stale": ("old", "empty"),
    **dict.fromkeys(("cut-worker", "isolate", "cut-peers", "cut-client"), _CUTS),
}
_SILENCES = ("freeze", "stall", "cut-worker", "isolate", "cut-peers", "cut-client", "fail-disk")
_OF_SCHEDULER = ("restart", "restart-stale", "stall", "supersede", "twin")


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

    def __str__(self) -> str:
        return f"{self.at:.2f}s {self.kind} {self.victim} {self.manner} for {self.seconds:.2f}s"


@dataclass(frozen=True)
class Plan:
    seed: int
    profile: str
    nodes: list[NodePlan]
    faults: list[Fault]

    @property
    def large(self) -> bool:
        return self.seed >= FIRST_LARGE_SEED


def make_plan(seed: int) -> Plan:
    random = Random(seed)
    profile = PROFILES.get(seed % PROFILE_PERIOD, "mixed")
    large = seed >= FIRST_LARGE_SEED and profile != "full"
    nodes = _large_nodes(random) if large else _nodes(random, profile)
    kinds = {
        "mixed": random.choices(list(MIXED), list(MIXED.values()), k=random.randint(4, 8)),
        "restart": ["restart", "restart", "stall"],
        "drain": ["terminate"],
        "dead-client": ["kill-client", "kill", "abandon"],
        "lasting-cut": ["part-peers"],
    }.get(profile, [])
    while kinds.count("kill-task") > MOST_TASK_KILLS:
        kinds.remove("kill-task")
    faults = sorted((_fault(random, kind, nodes) for kind in kinds), key=lambda fault: fault.at)
    return Plan(seed, profile, nodes, faults)


def _nodes(random: Random, profile: str) -> list[NodePlan]:
    count, machines = random.randint(3, 5), random.randint(2, 3)
    nodes = []
    for index in range(count):
        cap = random.choice((128, 160, 192, 256))
        slots = random.randint(1, 2) if cap == 256 else 1
        cramped = profile == "full" or (profile == "mixed" and index == 0 and random.random() < 0.5)
        host = f"127.0.0.{2 + index % machines}"
        nodes.append(NodePlan(f"w{index}", host, cap * MIB, slots, 8 * MIB if cramped else 0))
    return nodes


def _large_nodes(random: Random) -> list[NodePlan]:
    return [
        NodePlan(f"w{index}", f"127.0.0.{2 + index % 2}", cap * MIB, random.randint(1, 2))
        for index, cap in enumerate(random.choices(LARGE_CAPS, k=3))
    ]


def _fault(random: Random, kind: str, nodes: list[NodePlan]) -> Fault:
    victim = random.choice(nodes).name
    if kind in _OF_SCHEDULER:
        victim = SCHEDULER
    elif kind == "cut-client":
        victim = random.choice(CLIENTS)
    # Silences fall on both sides of the 4 s after which a worker or a transfer is given up.
    seconds = random.uniform(4, 10) if kind in _SILENCES and random.random() < 0.5 else 0
    return Fault(
        random.uniform(0.3, FAULT_SECONDS),
        kind,
        victim,
        random.choice(_MANNERS.get(kind, ("",))),
        seconds or random.uniform(0.05, 1.5),
    )
