"""The errors that a job may end with, given the faults that it met. All others are violations."""

from __future__ import annotations

import math

from faults.plan import FORGETTING, SICKNESSES, Fault, Plan
from faults.record import Outcome, Record

SILENT_SECONDS = 30.0  # from a lock's holder, after which those who wait are told
UNREPEATABLE = {"ResultDiverged", "FileNotFoundError"}  # the second from `unseeded_once`
_LOCKING = ("locked", "serialised")


def excuses(record: Record, outcome: Outcome) -> set[str]:
    """A lost session is left out: each client may have one for each wrong start."""
    allowed = {"ClusterFull"} if outcome.kind == "oversized" else set()
    before = [each for each in record.injected if each.began < (outcome.ended or math.inf)]
    before = [each for each in before if each.fault.kind not in SICKNESSES]  # these excuse nothing
    faults = [each.fault for each in before]
    met = [each.fault for each in before if each.ended > outcome.began]
    forgot = any(fault.kind in FORGETTING for fault in faults)
    if (outcome.copies or 1) <= _copies_destroyed(record.plan, faults):
        allowed |= UNREPEATABLE
    if forgot and not outcome.copies:  # the folder may lack the first result's checksum
        allowed |= UNREPEATABLE
    # Its name is not in this state folder. Originals were published before any copy was made.
    emptied = [f for f in faults if f.kind == "restart-stale"] + met
    if "original" in outcome.kind and any(_empties(fault) for fault in emptied):
        allowed.add("KeyError")
    if outcome.kind == "persisted" and any(fault.kind in FORGETTING for fault in met):
        allowed.add("KeyError")
    if forgot and "older" in outcome.text and outcome.kind in ("read_published", "persisted"):
        allowed.add("ClusterError")  # the name has changed since this state folder was written
    if any(each.detail.startswith("blobs/") for each in before) and not outcome.copies:
        allowed.add("DataLost")  # a value that no worker had fetched yet
    if any(fault.kind == "fill-disk" and fault.manner != "standbys" for fault in met):
        allowed.add("ClusterFull")
    if outcome.kind == "ranks" and faults:
        allowed |= {"ClusterError", "DataLost", "KilledWorker"}  # they are never started again
    if outcome.kind in _LOCKING and any(fault.seconds > SILENT_SECONDS for fault in faults):
        allowed.add("HolderSilent")
    return allowed


def _empties(fault: Fault) -> bool:
    return fault.kind in FORGETTING and fault.manner == "empty"


def _copies_destroyed(plan: Plan, faults: list[Fault]) -> int:
    """The most copies of one result that these faults can have taken."""
    kinds = [fault.kind for fault in faults]
    damaged = {fault.victim for fault in faults if fault.kind == "damage-spill"}
    # A worker that drains while the others are away may have nobody to hand over to.
    stranded = kinds.count("terminate") if plan.profile == "mixed" else 0
    return kinds.count("kill") + kinds.count("abandon") + len(damaged) + stranded
