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
| It resumes, and ends as a run that was never lost | It does what the earlier run did. Tasks match by calls, arguments, inputs and the script's own set-up. Files' versions, modules and others' uploads don't count |
| It starts over, and takes nothing | The script itself changes something that its tasks have changed, in any run. Or it does something new while a side effect of the earlier run is unclaimed |
| It fails | It would start over, but a `once` task may have begun. Or a task has added to something that the script does not clear. Requests, programs and queues can't be cleared |

"Something new" is a task that the earlier run did not have, or a file that the script has written
with other bytes. With no side effect unclaimed, that only ends the resuming. The tasks that were
passed over are then dropped, so that a third run can't mix them in.

Each task reports digests of what it changed. The script's driver has those, and is asked before
each change of the script's or of its programs'. If the change reaches them, `first_run` is raised
on the scheduler's disk before it goes ahead. While tasks are running, the change's own digest is
stored instead, and is judged between runs. A run that is still resuming is killed before the change,
and the next begins without using up a restart.

Each task also lists what it adds to: a file that it appends to, or reads and rewrites, and a table.
Each run lists what it clears, before each submission, since the next is ended at its first clearing
and can't show the others. A file counts only if it was there, as a header is often written only if
it is missing, and not if it is rewritten after the tasks, which may keep their rows.

A file that a task has named with one of its own random draws counts as an addition. A script that
removes one of those is taken to remove them all, since it is ended at the first.

Set-up runs on the workers, out of the driver's reach. If the script could not start over, its set-up
takes along the digests of what the tasks changed, and the gate refuses it those files.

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
| Always fail when a run differs | Simplest, but a script with the time in its arguments could never restart after a write |

Eighty random scripts of tasks' and scripts' writes, appends, copies, moves and removals, each lost
at a random point, ended as plain runs did. A night of 120 tasks whose script is frozen out still
takes 121 runs.

## Costs and limits

- The script's first write to each file, after each submission, waits for its driver. Files that it
  writes are read once more, for their digests.
- A script that submits other work the second time fails if a task had added rows. That includes
  one with an actor, one whose tasks use `__file__`, `to_parquet(append=True)` once files have been
  added, and a loop over `wait(return_when="FIRST_COMPLETED")` that submits writers in another order.
- A script is refused, with its data intact, if it clears with `DELETE ... WHERE` or inside SQLite,
  or if it has to empty two files that were new in its first run. So is one that clears anything
  while its tasks start programs, or that only reads a server over a bare socket, as they do.
- A clearing that the first run made only under some condition is taken to come again.
- Each submission waits for the driver, and so does each listing of a folder. A task parses each of
  its statements, and asks PostgreSQL once for the volatile functions if a query has a call.
- A script that reads a file before the tasks that change it can't resume, even if it only prints
  what it read. A resumed run has an audit hook, and asks once a submission about what it has read.
- Set-up that removes files is refused if its first run had none to remove, and tasks added to them.
- Still open: [set-up that clears a table](bugs/set-up-clears-a-table-before-it-is-judged.md),
  [names made of the time](bugs/starting-over-repeats-a-random-name.md),
  [counts in a table](bugs/resumed-script-counts-what-is-left.md) and
  [a script that had ended](bugs/ended-script-runs-again.md).
- Stored: `Submit.notes` and `Submit.dropped`, and six fields of a script's row. Older rows need no
  conversion.
