# Backups without a pause

## The problem

The manual said to stop the scheduler with SIGSTOP, copy its folder, and let it go on. Linux drops that
signal for a container's process 1 if it comes from inside, and `kill` reports success. Of ten runs on a busy
scheduler none paused it, three to six made no backup, and all ended with status 0. A leader that did
pause was replaced by its standby.

## Choices

These were settled by reasoning; only the chosen side was built.

| Question | Chosen | Instead of, and why not |
|---|---|---|
| Who writes the folder? | The command, from a link, with a standby's code at both ends | The scheduler, at a path that it is sent. In a container that is on the disk whose loss is feared |
| How do rows and literals agree? | Rows come from one SQLite read. No literal's file is deleted until the copy ends | Following later writes as a standby does, which a busy leader may never let catch up. Hard links, which don't protect a pack from having holes punched in it |
| What does a failure leave? | Nothing: a hidden draft is renamed last | A marker in the folder, which a restore would have to check |
| A damaged literal? | It is mended if it can be, or the backup fails | Leaving it out, which would look whole |

The backup has the file `restored` from the start, so it is treated as an old folder however it is put
to use. The rings of recent checksums are left out: they cover writes that were never acknowledged.

## The rules in detail

### A wrong or old state folder

If the scheduler starts with **the wrong folder, or an empty one**, workers keep the results that it
does not know. `status` calls them *unclaimed*. Start it again with the right folder, and they are
all used again. Meanwhile they are spilled first, but never deleted, so new work may fail with
`ClusterFull`. They survive a worker's restart, and a worker that leaves hands them over and also
keeps them in its spill folder. `slackwater unclaimed --delete` frees them.

Running tasks that the folder does not know are killed, and start again once the right folder is
back. But `once` tasks then fail, and submitted scripts count as lost.

Workers and clients whose token the scheduler lacks wait. Clients whose acknowledged work is missing
get `SessionLost`, and carry on in a new session.

With **an old copy of the right folder**, such as a backup, all that applies, and also the
following. It needs the file that [restoring](../docs/guides/backups.md#restoring) leaves, or a worker
that remembers later work, because it has kept running or has results in its spill folder.
A store that has later datasets shows it too, so a start waits up to 10 s for the store to answer.

- Unfinished jobs [wait for their users](../docs/guides/backups.md#restoring).
  A gang fails, and must be submitted again. A
  [`once`](../docs/reference/promises.md#when-a-task-can-run-twice) task fails until you `retry` it. So does the start of a `to_sql`,
  a `to_hdf`, or a single-file or appending `to_csv`.
- A dataset, uploaded file, plugin, token, variable, event or queue that has changed since gives an
  error, and not its old value, if a worker that saw the change is still running. Set it again, or
  run `slackwater shared --clear queue NAME`. If over 128 variables, events and queues have changed,
  an unchanged one may give the error too. To get the backup's values on purpose, restart the
  workers before the scheduler.
- A changed module fails when it is imported. Any other changed upload fails all of its user's new
  tasks, and is hidden from others'. A user whose token has changed is revoked, and their work stops.
- Held locks are recovered from their holders, or from the workers that remember them: up to three
  on each of four machines. If a worker knows that some are missing, no lock is granted for
  `recovery_wait`. A lock is forgotten if all of those stay away for longer. The folder also does
  not know of names that were empty when it was copied.

So after any start, calls on these names and locks wait for the first worker that knew the folder,
for at most `recovery_wait`.

### After a restore

The folder appears only once it is whole, checked and synced. Otherwise the command says why, and
its status is not 0. If it is killed, remove the `.unfinished-*` folder that it leaves beside `BACKUP`.
To back up a scheduler that has stopped, copy its state folder. A snapshot of the file system works
at any time.

Work that was submitted after the backup is gone, and its clients get `SessionLost`. A job that the
backup has as unfinished may have run since, or been cancelled. So it starts nothing until its user or
an operator runs `slackwater resume JOB` or `slackwater cancel JOB`. `status` lists such jobs, and
their clients are warned. Once you have cancelled the unwanted ones, `resume --all` does the rest. There are three exceptions:

| The job | What it does |
|---|---|
| A worker remembers a `slackwater cancel` of it. Each `--spill-dir` keeps the last 64, even once its worker has stopped | It is cancelled again when that worker is back |
| Its dataset is known to be out of date | `get_dataset(name, allow_older=True)` resumes it too |
| Its client is gone, and nothing else holds it | It is dropped after `client_grace` |

The tasks of a resumed job are guarded like [second runs](../docs/reference/promises.md#when-a-task-can-run-twice), so
they fail before they would destroy earlier output. A `retry` of that failure lifts the guard from
all the tasks that the retried futures still need. A `retry` of any other error leaves it on. Tasks
that they submit are guarded too: if the guard stops one of those, submit the job again.
