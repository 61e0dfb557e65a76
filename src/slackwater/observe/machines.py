"""Workers' figures, added up by machine."""

from __future__ import annotations

from collections import Counter

from msgspec import Struct, field

from slackwater.protocol.views import Status


class Machine(Struct):
    host: str
    workers: int = 0
    troubles: dict[str, int] = field(default_factory=Counter)  # workers, by state
    memory_limit: int = 0
    used: int = 0
    packed: int = 0
    on_disk: int = 0
    spilled: int = 0  # since its present workers started
    read_back: int = 0


def machines(status: Status) -> list[Machine]:
    """Those in trouble first, and then those that hold the most for their memory."""
    found = {each.host: Machine(each.host) for each in status.workers}
    for worker in status.workers:
        machine = found[worker.host]
        machine.workers += 1
        machine.memory_limit += worker.memory_limit
        machine.used += worker.overhead + worker.task_memory + worker.in_memory
        machine.packed += worker.packed
        machine.on_disk += worker.on_disk
        machine.spilled += worker.spilled
        machine.read_back += worker.read_back
        if worker.state != "running" or worker.slow:
            machine.troubles["slow" if worker.state == "running" else worker.state] += 1
    for lost in status.lost:
        found.setdefault(lost.host, Machine(lost.host)).troubles["lost"] += 1
    return sorted(found.values(), key=lambda each: (not _is_sick(each), -_load(each), each.host))


def _is_sick(machine: Machine) -> bool:
    """Not for one worker among many: on a large cluster, that would hide the fullest machines."""
    return 2 * sum(machine.troubles.values()) >= machine.workers + machine.troubles.get("lost", 0)


def _load(machine: Machine) -> float:
    """Rounded, so that equal machines keep their places."""
    return round((machine.used + machine.packed + machine.on_disk) / (machine.memory_limit or 1), 2)
