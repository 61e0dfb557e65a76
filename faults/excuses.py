"""The errors that a job may end with, given the faults that it met. All others are violations."""

from __future__ import annotations

import math
import re

from faults.generations import DESTROYING, could_return
from faults.plan import FORGETTING, SICKNESSES, SILENCES, Fault, Plan
from faults.record import Injected, Outcome, Record
from slackwater.protocol.clients import Submit
from slackwater.protocol.tasks import Run

SILENT_SECONDS = 30.0  # from a lock's holder, after which those who wait are told
AFTERMATH_SECONDS = 1.0  # after a fault, in which the link that it broke may not have closed yet
LEASE_SECONDS = 3.0  # of silence, for which a worker surely keeps its tasks
UNREPEATABLE = {"ResultDiverged", "FileNotFoundError"}  # the second from `unseeded_once`
_LOSING_NO_RUN = ("stall", "cut-client", "cut-peers", "corrupt-wire", "twin", "garbage", "retire")
_ACTORS = ("ordered_calls", "dropped_calls", "shared_actor")
_ENDING_PROCESSES = ("kill", "kill-task", "vanish", "abandon", "terminate")
_LOCKING = ("locked", "serialised")


def excuses(record: Record, outcome: Outcome) -> set[str]:
    """A lost session is left out: each client may have one for each wrong start."""
    allowed = {"ClusterFull"} if outcome.kind == "oversized" else set()
    before = [each for each in record.injected if each.began < (outcome.ended or math.inf)]
    before = [each for each in before if each.fault.kind not in SICKNESSES]  # these excuse nothing
    faults = [each.fault for each in before]
    met = [each.fault for each in before if each.ended > outcome.began]
    forgot = any(fault.kind in FORGETTING for fault in faults)
    if _may_have_no_original(record, outcome, before):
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
    if outcome.kind == "ranks" and _met_by_failed_task(record, outcome, before):
        allowed |= {"ClusterError", "DataLost", "KilledWorker"}  # they are never started again
    is_once = outcome.kind == "appended" and "marked once" in outcome.text
    if is_once and _met_by_failed_task(record, outcome, before).difference(_LOSING_NO_RUN):
        allowed.add("KilledWorker")
    if outcome.kind in _ACTORS and _may_have_lost_actor(record, outcome, before):
        allowed |= {"DataLost", "KilledWorker"}
    if outcome.kind in _LOCKING and any(fault.seconds > SILENT_SECONDS for fault in faults):
        allowed.add("HolderSilent")
    return allowed


def may_refuse_retirement(plan: Plan, worker: str, complaint: str) -> bool:
    has_actor = plan.work == "actors" and f"is an actor, so it can't leave {worker}:" in complaint
    return has_actor or len(plan.faults) > 1


def _may_have_lost_actor(record: Record, outcome: Outcome, before: list[Injected]) -> bool:
    """Only with its process, or its worker's lease. Nothing that is optional may end it."""
    met = [each for each in before if each.ended + AFTERMATH_SECONDS > outcome.began]
    for name in [outcome.place] if outcome.place else [node.name for node in record.plan.nodes]:
        own = [each.fault for each in met if each.fault.victim == name]
        silent = sum(fault.seconds for fault in own if fault.kind in SILENCES)
        if silent > LEASE_SECONDS or any(fault.kind in _ENDING_PROCESSES for fault in own):
            return True
    return False


def _met_by_failed_task(record: Record, outcome: Outcome, before: list[Injected]) -> set[str]:
    """The kinds of fault during its job, but for those of workers that it or its gang was never
    sent to. A run with no wire can't tell which those are."""
    keys = _named(record, outcome, with_siblings=outcome.kind == "ranks")
    used = {
        said.link.peer
        for said in record.said
        if isinstance(said.message, Run) and said.message.key in keys
    }
    unused = {node.name for node in record.plan.nodes} - used if keys else set()
    met = (each.fault for each in before if each.ended + AFTERMATH_SECONDS > outcome.began)
    return {fault.kind for fault in met if fault.victim not in unused}


def _named(record: Record, outcome: Outcome, with_siblings: bool = False) -> set[int]:
    """The keys of the tasks that its error names."""
    words, keys = set(re.findall(r"[\w-]+", outcome.cause)), set[int]()
    for submit in (said.message for said in record.said if isinstance(said.message, Submit)):
        if named := [task for task in submit.tasks if task.name in words]:
            keys.update(task.key for task in (submit.tasks if with_siblings else named))
    return keys


def _empties(fault: Fault) -> bool:
    return fault.kind in FORGETTING and fault.manner == "empty"


def _may_have_no_original(record: Record, outcome: Outcome, before: list[Injected]) -> bool:
    """Only if every copy can have been destroyed since it was made. The wire says who had them."""
    made = -math.inf if outcome.copies else outcome.began
    losses = [
        each.fault
        for each in before
        if each.fault.kind in DESTROYING and (each.ended > made or each.fault.kind == "abandon")
    ]
    damaged = {fault.victim for fault in losses if fault.kind == "damage-spill"}
    if (outcome.copies or 1) > len(damaged) + sum(f.kind != "damage-spill" for f in losses):
        return False
    ended = outcome.ended or math.inf
    return not any(could_return(record, key, ended) for key in _named(record, outcome))
