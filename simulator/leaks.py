"""What must be empty once every client has gone."""

from __future__ import annotations

from collections.abc import Iterator
from operator import attrgetter
from typing import TYPE_CHECKING

from slackwater.core.state.history import Shelf

if TYPE_CHECKING:
    from simulator.world import World

_SCHEDULER = [
    "cluster.tasks",
    "cluster.sessions",
    "cluster.hot",
    "cluster.largest",
    "cluster.requested_copies",
    "cluster.recovering",
    "engine.arbiter.coming",
    "engine.arbiter.dropping",
    "engine.transfers._trees",
    "engine.transfers._tried",
    "cluster.further_results",
    "cluster.meanings",
    "cluster.steered",
    "cluster.retries_used",
    "cluster.stored",
    "cluster.waits",
    "cluster.objects.by_key",
    "engine.storing.deposits.writing",
    "cluster.begun",
    "cluster.progress",
    "cluster.finishing_runs",
    "cluster.erred_runs",
    "engine.keeping.unwritten",
    "engine.failures._missing",
    "engine.states._exchanges_of",
    "engine.capacity._held_back",
    "engine.orders._short",
    "engine.reservations.booked",
    "engine.reservations._queues",
    "engine.reservations._near",
    "engine.gangs._gangs",
    "engine.saving._held",
]
_RECORD = [
    "held",
    "on_disk",
    "in_memory",
    "stored",
    "assigned",
    "seceded",
    "runs",
    "stray_slots",
    "incoming",
    "asked",
    "asked_bytes",
    "sending",
]
_WORKER = [
    "machine.assigned",
    "machine.slots.queue",
    "machine.board.size",
    "machine.health.paused",
    "machine.store.copies",
    "machine.store.uses",
    "machine.store.leaving",
    "machine.store.in_flight",
    "machine.store.disk.used",
    "machine.ledger.heap",
    "machine.ledger.arena.used",
    "spill_file.resident",
]


def _leftovers(name: str, owner: object, paths: list[str]) -> Iterator[str]:
    for path in paths:
        if value := attrgetter(path)(owner):
            yield f"{name}: {path} is {repr(value)[:400]}"


def leaks(world: World) -> Iterator[str]:
    machine = world.scheduler.machine
    yield from _leftovers("scheduler", machine, _SCHEDULER)
    for placement in machine.engine.placement.values():
        yield from _leftovers("placement", placement, ["_shares.active", "_lanes"])
    for record in machine.cluster.workers.values():
        yield from _leftovers(f"record of {record.name}", record, _RECORD)
    for worker in world.addresses.values():
        if worker.alive:
            yield from _leftovers(worker.name, worker, _WORKER)
    yield from _leftovers("the store", world.store, ["objects"])
    for shelf, name in world.journal.shelves:
        if shelf in (Shelf.SESSION, Shelf.BATCH, Shelf.FACTS, Shelf.DATASET):
            yield f"journal: {Shelf(shelf).name} {name}"
