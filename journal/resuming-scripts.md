# A restarted script resumes whole, or starts over whole

## The problem

A script with `--restarts` runs again from its first line. Its tasks were matched one by one, by
names that held the versions of the files in their arguments, with rules for which changed file was
whose work. An independent test broke that with eleven plain scripts. Five cleared their output
again, skipped the writers and exited with 0. Six appended their rows twice.

No set of such rules can be right. A task need not name the file that it writes, and a task that
runs again between two that don't sees a state that no run had.

## The rule

A later run has one of three outcomes.

| Outcome | When |
|---|---|
| It resumes, and ends as a run that was never lost | It does what the earlier run did, to the last side effect. Tasks match by calls, arguments, inputs and the script's own set-up. Files' versions, modules and others' uploads don't count |
| It starts over, and takes nothing | The script itself changes something that its tasks have changed, in any run. Or it reads that, does something new or ends, while a side effect of the earlier run is unclaimed |
| It fails | It would start over, but a `once` task may have begun. Or something would be left of its tasks' changes. Requests, programs and queues can't be cleared |

"Something new" is a task that the earlier run did not have, or a file that the script has written
with other bytes. With no side effect unclaimed, that only ends the resuming. The tasks that were
passed over are then dropped, so that a third run can't mix them in.

Each task reports digests of what it changed. The script's driver has those, and is asked before
each change of the script's or of its programs'. If the change reaches them, `first_run` is raised
on the scheduler's disk before it goes ahead. While tasks are running, the change's own digest is
stored instead, and is judged between runs. A run that is still resuming is killed before the change,
and the next begins without using up a restart.

Each task also lists every change that it leaves: a file that it made, changed or removed, an object, a
table, a variable. If the script clears all of those, a new run finds nothing of the lost one, so it is a run
from the start whatever the tasks do. That needs no knowledge of what they read, or of how they name files.

Each run lists what it clears, before each submission. A clearing counts if it came before any task changed
the thing, or if it came afterwards and the thing was seen to be gone. To empty a file counts only if it was
there, as a header is often written only if it is missing.

The first run may have had nothing to remove. So a run that must give up resuming goes on as a *rehearsal*:
its removals are noted and left out, its output is dropped, and it takes finished tasks over. It ends at any
other change, before it would send a task, or 10 s after the last removal or submission. A refusal thus leaves every file in place. All this is still a forecast, as a script may
clear only under some condition. So a run that has started over is checked once more at its end.

A clearing is too late for what has been read or moved. A resuming run that uses a leftover before clearing it
bars starting over, and a run that has started over is ended if it or a task of its does. Only later runs' tasks
list their reads, so a first run pays nothing, but a task's read is found only once that run has begun. A query is
taken to read each table that it names. Reads through views, and those of tasks that raise and of tasks' children,
are not seen.

Reads come from the gate, so a program's and a native library's count. `sqlite3` reports through its
authorizer, since opening a database reads no row. psycopg2's answers are compared with the earlier
run's, so a script may read its settings from the server that its tasks write to.

Set-up runs on the workers, out of the driver's reach. It takes along the digests of what the tasks changed,
is refused those, and answers its own programs as the driver would.

Three things that differ between runs by no fault of the script are made the same: the cluster's size,
the order in which `as_completed` gives futures, and fsspec's tokens. Those hold the process's id, and
Dask's names seed its sorts, so no `set_index` of what `read_parquet` read from S3 ever matched.

## Options

| Option | Result |
|---|---|
| Take over only pure tasks | Not exact: a saved "not loaded yet" makes a guarded load run twice, and all appends repeat |
| Start over if the script changes anything older than its run | Exact, and the first plan. But a log, a settings file, a `Variable` or a query of SQLite then repeats every append, and fails every script with a `once` task |
| The same, but only for what tasks have changed, and compare the rest by its bytes | Chosen. Those four resume |
| Start over in place, if nothing has been taken yet | Not built. It saves one start of Python, and needs a second path that races with the script's threads |
| Take one plain clearing for the script's word | Built first. A test doubled rows with a `DROP` of another table, and with any write to SQLite |
| Start over, and check the clearings only when the adder is submitted | Not built. It would refuse less often, but after the script had cleared some of the rows |
| Refuse only what looks like an addition: an append, a file that was read and rewritten, a name with a random draw in it | Built, and extended twice. It missed names made of the time, an update by way of a backup, and one that two tasks share. Deleted, with its hook on `getrandom` |
| Let a file pass that a task has replaced whole | Not exact: another task may have read it first, and a repeat may choose another |
| Judge every listing of a folder that tasks have added to | Not built. It would refuse a night that writes beside its inputs |
| Always fail when a run differs | Simplest, but a script with the time in its arguments could never restart after a write |

Eighty random scripts of tasks' and scripts' writes, appends, copies, moves and removals, each lost
at a random point, ended as plain runs did. A night of 120 tasks whose script is frozen out still
takes 121 runs.

## Costs and limits

- The script's first write to each file, after each submission, waits for its driver. Files that it
  writes are read once more, for their digests.
- A script that submits other work the second time fails unless it clears all that its tasks changed.
  That includes one with an actor, one whose tasks use `__file__`, one that skips what is done, and a loop
  over `wait(return_when="FIRST_COMPLETED")` that submits writers in another order.
- A script is refused, with its data intact, if it clears with `DELETE ... WHERE` or inside SQLite,
  or if it has to empty two files that were new in its first run. So is one that clears anything
  while its tasks start programs, or that only reads a server over a bare socket, as they do.
- A writer's report is about twice as long, some 150 bytes for a file.
- Each submission waits for the driver, and so does each listing of a folder. A task parses each of
  its statements, and asks PostgreSQL once for the volatile functions if a query has a call.
- A script that reads a file before the tasks that change it can't resume, even if it only prints
  what it read. That includes an update in place by Dask. Until a resumed run has caught up, each file
  that it opens waits for the driver. psycopg2's answers of up to 100,000 rows are decoded twice.
- Still open: [counts of files](bugs/resumed-script-counts-what-is-left.md),
  [harmless restarts](bugs/harmless-restarts-are-refused.md),
  [an empty folder](bugs/resumed-script-removes-a-tasks-empty-folder.md) and
  [a script that had ended](bugs/ended-script-runs-again.md).
- Stored: `Submit.notes` and `Submit.dropped`, and eight fields of a script's row. Older rows need no
  conversion.
