"""What is said of a job, in the same words in its report, in `status` and on the dashboard."""

from __future__ import annotations

from msgspec import Struct

from slackwater.observe.text import count_text, seconds_text, size_text
from slackwater.protocol.views import JobError, JobView, Obstacle, Paging, Straggler

SHORT_OF_CORES = 0.6  # of its running tasks, computing where no core was spare
WAITING = 0.5  # of its running tasks, in one kind of wait
THRASHING = 0.1  # of the bytes copied for it, that were copied again
MOST_LISTED_ERRORS = 3  # in a list of jobs, or a sentence
STAGE_CHARS = 40


class Notes(Struct):
    """For a job's row in a list."""

    state: str
    progress: str
    faults: list[str]
    remarks: list[str]
    stage: str = ""


def notes_on(job: JobView) -> Notes:
    found = errors(job)
    faults = [f"{each.task}: {each.text}" for each in found[:MOST_LISTED_ERRORS]]
    if more := len(found[MOST_LISTED_ERRORS:]):
        faults.append(f"Its report has {count_text(more, 'more error')}.")
    remarks, straggler = [], job.straggler
    if job.obstacle:
        faults.append(obstacle_text(job.obstacle))
    if job.paging:
        remarks.append(paging_text(job.paging))
    elif straggler and (straggler.task.running or 4 * straggler.task.seconds >= job.seconds):
        remarks.append(straggler_text(straggler))
    elif is_short_of_cores(job):
        remarks.append(f"The cores {'are' if job.state == 'running' else 'were'} the limit.")
    elif job.in_io >= WAITING:
        remarks.append(f"{io_text(job)}.")
    return Notes(job.shown_state, progress_text(job), faults, remarks, stage_text(job))


def progress_text(job: JobView) -> str:
    if job.is_guess:
        return f"{job.finished:,} of {job.tasks:,} tasks"
    return _share_text(job.done, job.left)


def stage_text(job: JobView) -> str:
    """Says what can be told of a job whose later stages have not been timed."""
    if not (job.is_guess and (stage := job.stage)):
        return ""
    later = f"; then {count_text(stage.to_come, 'more stage')}" if stage.to_come else ""
    name, half = stage.name, STAGE_CHARS // 2
    if len(name) > STAGE_CHARS:  # its end has the number that tells it from a namesake
        name = f"{name[: half - 3]}...{name[-half:]}"
    within = "" if stage.left is None else " in it"
    return f"Stage {name}: {_share_text(stage.done, stage.left)}{within}{later}"


def _share_text(done: float, left: float | None) -> str:
    if left is None:
        return f"{int(100 * done)}%"
    time = f"{max(left, 1):.0f} s" if left < 120 else seconds_text(left)
    return f"{int(100 * done)}%, about {time} left"


def is_short_of_cores(job: JobView) -> bool:
    return (job.on_full_cores or 0.0) >= SHORT_OF_CORES


def is_thrashing(job: JobView) -> bool:
    return job.bytes_refetched > THRASHING * job.bytes_copied


def thrashing_text(job: JobView) -> str:
    return (
        f"{size_text(job.bytes_refetched)} of the {size_text(job.bytes_copied)} copied for it "
        "went to workers that had dropped it: hot results may not fit together."
    )


def io_text(job: JobView) -> str:
    wait = "wait" if job.state == "running" else "waited"
    return f"Its tasks {wait} for disk I/O {job.in_io:.0%} of the time"


def paging_text(paging: Paging) -> str:
    others = paging.tasks - 1
    who = f"{paging.task.name} on worker {paging.task.worker}"
    who += f" and {count_text(others, 'other task')} do" if others else " does"
    return (
        f"{who} not fit in memory, so {size_text(paging.on_disk)} is paged to disk. "
        "Smaller pieces, or a worker with more memory, would help."
    )


def straggler_text(straggler: Straggler) -> str:
    task = straggler.task
    how = "has run for" if task.running else "took"
    usual = f"{seconds_text(straggler.usual)} for {count_text(straggler.others, 'other')}"
    time = seconds_text(task.seconds)
    return f"{task.name} {how} {time} on worker {task.worker}, against {usual}."


def obstacle_text(obstacle: Obstacle) -> str:
    if job := obstacle.to_resume:
        return (
            f"{obstacle.task} may have run since the backup that was restored. "
            f"Use `slackwater resume {job}` or `slackwater cancel {job}`."
        )
    needs, offered, named = obstacle.resources, obstacle.offered, " or ".join(obstacle.workers)
    if offered is None:
        why = f"it is tied to {named}, and no such worker is" if named else "no worker is"
        return f"{obstacle.task} can't start: {why} connected."
    among = "none of the workers that it is tied to" if named else "no worker"
    if short := [name for name in needs if offered[name] < needs[name]]:
        most = offered[short[0]]
        what = f"{short[0]}={needs[short[0]]:g}"
        lack = f"more than {most:g}" if most else "that resource"
    else:
        what = ", ".join(f"{name}={amount:g}" for name, amount in needs.items())
        lack = "all of those"
    return f"{obstacle.task} can't start: it needs {what}, and {among} has {lack}."


def errors(job: JobView) -> list[JobError]:
    """One of each class comes first, so that a short list has as many classes as it can."""
    found = [job.error, *job.error.others] if job.error else []
    classes = [each.text.partition(":")[0] for each in found]
    order = sorted(range(len(found)), key=lambda at: classes[:at].count(classes[at]))
    return [found[at] for at in order]


def errors_text(job: JobView, first: JobError) -> str:
    raised = max(job.failed - first.followed, 1)  # that one may be another job's
    rest = f"{count_text(first.followed, 'task')} could not run, because " * bool(first.followed)
    if not first.others:
        what = f"{raised:,} tasks failed, first" if raised > 1 else "a task failed,"
        return f"{rest}{what if rest else what.capitalize()} {first.task}: {first.text}"
    found = errors(job)
    listed = "; ".join(f"{each.task}: {each.text}" for each in found[:MOST_LISTED_ERRORS])
    more = "; and more" * (len(found) > MOST_LISTED_ERRORS)
    return f"{rest}{max(raised, len(found)):,} tasks failed, with different errors. {listed}{more}"


def failed_text(error: JobError) -> str:
    similar = f", and {error.similar:,} more with errors like it" * bool(error.similar)
    return f"{count_text(error.tasks, 'task')}{similar}"
