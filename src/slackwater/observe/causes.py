"""Names the main cause of a job's time, and says it in a sentence.

Slot time alone would mislead: one straggler takes little of it and most of the job's time. So each
step of the timeline is shared out among what the job's own tasks were doing then.
"""

from __future__ import annotations

from collections import defaultdict
from collections.abc import Callable
from math import fsum

from slackwater.observe.job_notes import (
    WAITING,
    errors_text,
    io_text,
    is_short_of_cores,
    is_thrashing,
    obstacle_text,
    paging_text,
    straggler_text,
    thrashing_text,
)
from slackwater.observe.text import count_text, seconds_text, size_text
from slackwater.protocol.views import GroupReport, JobView, Report, SlotTime, TaskTime

WAITS = ("memory", "disk", "copies", "starting", "turn", "silent", "dispatch")
RUNNING = ("running", "narrow")
MANY_TASKS = 100
NARROW = 0.51  # of the cluster's slots; with fewer tasks than that, more slots would not help
# Shares of a job's time. Running is the main cause only if it took MOSTLY and nothing else NOTABLE.
MOSTLY, NOTABLE, WORTH_A_WORD = 0.6, 0.25, 0.15
TINY_SECONDS = 0.001  # in a task, below which handing it to a slot costs about as much
FULL_CORES = "The cores are the limit, so more slots would not help; more machines would."
UNREPORTED_SECONDS = 1.0  # at the end of a running job's timeline
SHORT_SECONDS = 0.1  # a shorter job is too brief to be sampled


def elapsed_by_cause(report: Report) -> dict[str, float]:
    """Shares out the seconds from the job's submission to its end."""
    seconds: dict[str, float] = defaultdict(float)
    for index, step in enumerate(report.timeline):
        length = max(min(report.step, report.job.seconds - index * report.step), 0.0)
        for cause, share in _shares(step, length / report.step).items():
            seconds[cause] += length * share
    empty = seconds.pop("empty", 0.0)
    seconds["unserved"] = min(empty, report.unserved)
    seconds["blocked"] = min(empty - seconds["unserved"], report.blocked)
    seconds["client"] += empty - seconds["unserved"] - seconds["blocked"]

    groups = [group for group in report.groups if group.tasks]
    in_tasks = fsum(group.seconds for group in groups)
    wasted = defaultdict[str, float](float)
    for group in groups:
        if group.restarts:  # a task's own time is that of its last try, without its imports
            wasted["restarts"] += max(group.slot_time.running - group.seconds, 0.0)
        else:
            wasted["starting"] += group.starting
        wasted["recomputing"] += group.seconds * group.recomputed / group.tasks
    running = max(report.slot_time.running, in_tasks + wasted["starting"])
    for cause, lost in wasted.items():
        share, running = min(lost / max(running, 1e-9), 1.0), running - lost
        for source in RUNNING:
            seconds[cause] += seconds[source] * share
            seconds[source] *= 1 - share
    # Tasks that start again end after the others, each beside a slot that it could not share.
    late = seconds["narrow"] * min(
        2 * total_of(report, "restarts") / max(total_of(report, "runs"), 1), 1
    )
    seconds["narrow"], seconds["restarts"] = seconds["narrow"] - late, seconds["restarts"] + late
    if seconds["restarts"] > seconds["memory"] / 2:  # those waits led up to the restarts
        seconds["restarts"] += seconds.pop("memory")
    # More slots would shorten a job whose other tasks are most of its work.
    if (slowest := _decisive(report)) > seconds["narrow"] and 2 * slowest >= in_tasks:
        moved = min(slowest - seconds["narrow"], seconds["running"])
        seconds["narrow"], seconds["running"] = (
            seconds["narrow"] + moved,
            seconds["running"] - moved,
        )
    elif not slowest and _is_tiny(report, in_tasks, running):
        seconds["tiny"] = sum(seconds.pop(cause, 0.0) for cause in (*RUNNING, "dispatch"))
    return {cause: each for cause, each in seconds.items() if each}


def main_cause(report: Report) -> tuple[str, str]:
    """A word from CAUSES, or the job's state if its time is not the question; and a sentence."""
    cause, sentence = _main_cause(report)
    if report.job.obstacle and cause == "failed":
        sentence += f" {obstacle_text(report.job.obstacle)}"
    if (paging := report.job.paging) and cause not in ("failed", "stuck") and _is_paged(report):
        cause, sentence = "memory", paging_text(paging)
    elif paging:
        sentence += f" {paging_text(paging)}"
    sentence += _paged(report) + _cut(report)
    return cause, sentence + "".join(f" Slow meanwhile was {each}." for each in report.slow)


def _is_paged(report: Report) -> bool:
    """Whether half of its running tasks are."""
    latest = report.timeline[-max(int(2 * UNREPORTED_SECONDS / report.step), 2) :]
    running = max((step.running for step in latest), default=0.0)
    return bool(report.job.paging and 2 * report.job.paging.tasks >= round(running))


def _paged(report: Report) -> str:
    if not (tasks := total_of(report, "paged")):
        return ""
    size, seconds = total_of(report, "bytes_paged"), fsum(g.paging for g in report.groups)
    return (
        f" Paging {count_text(tasks, 'task')} that did not fit in memory, most of all "
        f"{_most(report, lambda g: g.bytes_paged).name}, put {size_text(size)} on disk and cost "
        f"{seconds_text(seconds)}."
    )


def _cut(report: Report) -> str:
    if not (tasks := total_of(report, "cut")):
        return ""
    size, seconds = total_of(report, "bytes_cut"), fsum(g.cutting for g in report.groups)
    return (
        f" To fit in memory, {count_text(tasks, 'task')}, most of all "
        f"{_most(report, lambda g: g.batches).name}, ran in {total_of(report, 'batches'):,} "
        f"batches, which put {size_text(size)} on disk and took {seconds_text(seconds)}."
    )


def _decisive(report: Report) -> float:
    """The seconds of a straggler that took most of the job's time, whatever the slots."""
    straggler = report.job.straggler
    seconds = straggler.task.seconds if straggler else 0.0
    return seconds if 2 * seconds >= report.job.seconds else 0.0


def _is_tiny(report: Report, in_tasks: float, in_slots: float) -> bool:
    """On a slow machine, what tells is that a slot spends longer on the hand-over than the task."""
    tasks = total_of(report, "runs")  # a chain is handed over once
    if tasks < MANY_TASKS or any(each.running for g in report.groups for each in g.slowest):
        return False
    is_over = report.job.state == "finished"  # until then, running tasks pass for hand-overs
    return in_tasks < TINY_SECONDS * tasks or (is_over and in_tasks < in_slots - in_tasks)


def _main_cause(report: Report) -> tuple[str, str]:
    job, seconds = report.job, elapsed_by_cause(report)
    if job.error:
        return "failed", errors_text(job, job.error)
    if job.obstacle:
        return "stuck", obstacle_text(job.obstacle)
    if job.state == "cancelled":
        return "cancelled", f"It was cancelled after {job.finished:,} of {job.tasks:,} tasks."
    if job.seconds < SHORT_SECONDS or not seconds:
        return "brief", f"It has taken only {seconds_text(job.seconds)}."
    shares = {cause: each / sum(seconds.values()) for cause, each in seconds.items()}
    running = shares.pop("running", 0.0)
    causes = sorted(shares, key=shares.__getitem__, reverse=True)
    is_main = not causes or (running >= MOSTLY and shares[causes[0]] < NOTABLE)
    causes.insert(0 if is_main else len(causes), "running")
    shares["running"] = running
    wording = OF_SCRIPTS if report.is_script else CAUSES
    what, detail = wording[causes[0]]
    straggler, lead = job.straggler, f"{shares[causes[0]]:.0%} of its time went to"
    if straggler and causes[0] == "narrow" and 2 * straggler.task.seconds >= seconds["narrow"]:
        sentence = f"{lead} waiting for a slow task. {straggler_text(straggler)}"
    else:
        sentence = f"{lead} {what}{detail(report)}"
        slowest = straggler.task if straggler else TaskTime("", "", 0.0)
        if straggler and (slowest.running or slowest.seconds >= WORTH_A_WORD * job.seconds):
            sentence += f" {straggler_text(straggler)}"
    if causes[1:] and causes[1] != "running" and shares[causes[1]] >= WORTH_A_WORD:
        sentence += f" Another {shares[causes[1]]:.0%} went to {wording[causes[1]][0]}."
    if running > shares[causes[0]]:
        sentence += f" Tasks ran for {running:.0%}."
    if causes[0] not in RUNNING and running >= NOTABLE and (limit := _limit(report)):
        sentence += f" {limit}"
    return causes[0], sentence


def _shares(step: SlotTime, covered: float) -> dict[str, float]:
    """`covered` is the part of the step that lies within the job's time."""
    amounts = {cause: getattr(step, cause) for cause in ("running", *WAITS)}
    used = sum(amounts.values())
    slots = used + step.client + step.idle
    shares = {}
    if (empty := 1 - used / (covered or 1.0)) > 0:  # for this long it had not even one task
        shares["empty"] = empty
    if used:
        shares |= {cause: (1 - max(empty, 0)) * amount / used for cause, amount in amounts.items()}
        if used < NARROW * slots:
            shares["client" if step.client > step.idle else "narrow"] = shares.pop("running")
    return shares


def _most(report: Report, measure: Callable[[GroupReport], float]) -> GroupReport:
    return max(report.groups, key=measure)


def total_of(report: Report, field: str) -> int:
    return sum(getattr(group, field) for group in report.groups)


def _each(group: GroupReport) -> str:
    if not group.tasks:
        return f"{group.name}, of which no task has finished"
    each = f"{seconds_text(group.seconds / group.tasks)}{' each' if group.tasks > 1 else ''}"
    return f"{group.name} ({count_text(group.tasks, 'task')} of {each})"


def _running(report: Report) -> str:
    group = _most(report, lambda group: max(group.seconds, group.slot_time.running))
    return f", most of all {_each(group)}. {_limit(report) or _more_slots(report.job)}"


def _limit(report: Report) -> str:
    """Why more slots would not help, if that has been seen."""
    job = report.job
    is_straggling = job.straggler and job.straggler.task.running
    settled = report.timeline[: int(max(job.seconds - UNREPORTED_SECONDS, 0) / report.step) + 1]
    if is_straggling and settled[-1].idle > settled[-1].running:
        return "Slots now stand idle, so more would not help."
    if is_short_of_cores(job):
        return FULL_CORES
    if job.in_io >= WAITING:
        return f"{io_text(job)}, so a faster disk or less I/O would help more than slots."
    return ""


def _more_slots(job: JobView) -> str:
    if job.straggler and job.straggler.task.running:
        return "More slots would help the rest."
    if job.on_full_cores is None:
        return "More slots would help, if there are cores for them."
    if job.asleep + job.in_io >= WAITING:
        return "They mostly wait, so more slots would help unless what they wait for is the limit."
    return "More slots would help."


def _narrow(report: Report) -> str:
    narrow = {at for at, step in enumerate(report.timeline) if "narrow" in _shares(step, 1.0)}

    def presence(group: GroupReport) -> float:
        return sum(min(slots, 1) for at, slots in enumerate(group.running) if at in narrow)

    group = _most(report, presence)
    return f", most of all {_each(group)}. Smaller or more even pieces would help."


def _memory(report: Report) -> str:
    group = _most(report, lambda group: group.slot_time.memory)
    whose = f", most of all for {group.name}" if group.slot_time.memory else ""
    return f"{whose}. Smaller pieces, or more memory for each slot, would help."


def _disk(report: Report) -> str:
    group = _most(report, lambda group: group.bytes_spilled)
    what = f"it spilled {size_text(total_of(report, 'bytes_spilled'))}, most of all {group.name}"
    if not group.bytes_spilled:
        what = "results of other jobs were spilled or read back for it"
    return f": {what}. More memory, or keeping less at once, would help."


def _copies(report: Report) -> str:
    again = f" {thrashing_text(report.job)}" if is_thrashing(report.job) else ""
    return f", most of all for {_most(report, lambda group: group.slot_time.copies).name}.{again}"


def _tiny(report: Report) -> str:
    tasks = total_of(report, "tasks")
    each = seconds_text(fsum(group.seconds for group in report.groups) / tasks)
    return f": {tasks:,} tasks of {each} each. Fewer, larger ones would help."


def _restarts(report: Report) -> str:
    times, group = (
        count_text(total_of(report, "restarts"), "time"),
        _most(report, lambda g: g.restarts),
    )
    return f" ({times}) because they did not fit in memory together, most of all {group.name}."


def _recomputing(report: Report) -> str:
    return f" ({count_text(total_of(report, 'recomputed'), 'task')})."


def _turn(report: Report) -> str:
    return _at_most_slots(report) or "."


def _dispatch(report: Report) -> str:
    return _at_most_slots(report) or (
        ": they were tied to busy workers or resources, or the scheduler was too busy to send them."
    )


def _at_most_slots(report: Report) -> str:
    most = report.job.max_slots
    if most and any(step.running + step.turn + step.dispatch > most for step in report.timeline):
        return f". Its user is limited to {count_text(most, 'slot')}."
    return ""


def _no_more(report: Report) -> str:
    return "."


# Each has a name, and a function that goes on from there to the end of the sentence.
CAUSES: dict[str, tuple[str, Callable[[Report], str]]] = {
    "running": ("running tasks on a busy cluster", _running),
    "narrow": ("running too few tasks at once to fill the cluster", _narrow),
    "tiny": ("handing out tiny tasks", _tiny),
    "memory": ("waiting for memory", _memory),
    "restarts": ("tasks that were stopped and started again", _restarts),
    "disk": ("waiting for the disk", _disk),
    "copies": ("waiting for inputs to be copied between workers", _copies),
    "starting": ("starting task processes, importing, and loading shared objects", _no_more),
    "turn": ("waiting for its turn while other jobs had the slots", _turn),
    "silent": ("waiting for workers that had stopped answering", _no_more),
    "dispatch": ("ready tasks that had not reached a slot", _dispatch),
    "recomputing": ("making results again that had been lost or released", _recomputing),
    "blocked": ("waiting for the results of another job", _no_more),
    "client": ("waiting for its client to prepare, submit or retry tasks", _no_more),
    "unserved": ("waiting while the cluster had no workers, or no scheduler", _no_more),
}
OF_SCRIPTS = CAUSES | {"blocked": ("running as a script", _no_more)}
