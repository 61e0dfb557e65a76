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
| It fails | It would start over, but a `once` task may have begun. Or a task has added rows or sent a request, and the cause is no plain clearing: something new, an append, a queue, an `INSERT`, or a program that can't be watched |

"Something new" is a task that the earlier run did not have, or a file that the script has written
with other bytes. With no side effect unclaimed, that only ends the resuming. The tasks that were
passed over are then dropped, so that a third run can't mix them in.

Each task reports digests of what it changed. The script's driver has those, and is asked before
each change of the script's or of its programs'. If the change reaches them, `first_run` is raised
on the scheduler's disk before it goes ahead. While tasks are running, the change's own digest is
stored instead, and is judged between runs. A run that is still resuming is killed before the change,
and the next begins without using up a restart.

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
- Writing over an older file counts as adding rows, since the gate can't tell those apart. A new file
  under a random name does not, so starting over repeats that.
- One plain clearing is taken for the script's word that it is safe to start over. If it removes one
  of its tasks' files, their appends to another are repeated, after a notice.
- A plugin or `client.run` is judged after it has made its change.
- What the script sends through a driver that is not watched [is not seen](bugs/scripts-bare-driver-clears-unseen.md).
- A script that exits while its worker is cut off still runs again, but then resumes to its end.
- Stored: `Submit.notes` and `Submit.dropped`, and five fields of a script's row. Older rows need no
  conversion.
