# A second run replays without writing

A finished task whose result is lost, and was too large to save, must run again. Its effects have happened. Only its
value is wanted, and the first run's checksum checks that. This entry is about how the task process runs it.

## The problem

A second run used to be allowed to rewrite what was "its own". Stamps of files, notes of their sources, extended
attributes, families of nested tasks and a reader of SQLite's statements all existed to guess what that was. Four rounds
of special cases left nine open bugs, and four of them were silent. Even a correct guess did harm: a reader counted 1 to
4 rows of an export's 1,000 while it was rewritten, a second run that crashed left 500, and an append was made twice.

## The rule

A second run inherits nothing. The first run reports whether it had an effect, and whether it left files or objects.

| The first run | The second |
|---|---|
| Left none | Is killed before it changes anything older than itself. Its new files are real |
| Only added to a file that stays open, such as a log | The same, but its appends are left out |
| Left some | Is a *replay*. It changes no file or object, and makes none |

In a replay the gate (`replay.c`) turns each path aside:

| The call | What happens |
|---|---|
| Creates or empties a file, makes a folder or a link, or renames onto a name | It gets a *stand-in* in the worker's folder. Later calls of that process tree find the stand-in under the same name |
| Opens an older file only to write or append | It gets a file with no name. Reads find what the first run wrote |
| Removes or moves an older file | A note hides the name from the replay |
| Changes an older file in place, as SQLite and HDF5 do | The run is killed, since it may go on to read what it wrote |
| Sets an older file's mode, owner or time | Nothing |
| Uploads to S3, through botocore or Arrow | Nothing |

Whatever is not turned aside still meets the fence. So a gap in `replay.c` can give an error, but no harm.

## Options

**Nameless files, with real ones in the temporary folder.** This was the prototype, with about 40 lines of C. A nameless
file can't be read back, so a download needed the exception. That left a silent gap: a part with a random name was
written twice if the output was under `/tmp`. It also stopped a task that cleared its folder first, or made a link, and
one that read back a new file elsewhere failed.

**Removing those files afterwards.** Others would see them meanwhile, a killed run would leave them, and a task that had
just found one in a shared cache would lose it. Not built.

**Pointing `TMPDIR` at the worker's folder.** A task that reads an older file under `gettempdir()` would miss it. Not built.

**Stand-ins** need `stat`, `access` and the like to be intercepted too, which makes 150 lines. They need no exception, and
that gap is closed. An earlier try at [drafts](bugs/reader-meets-second-runs-half-file.md) failed because the path still
led to the old file. Here it leads to the stand-in, and nothing is ever renamed into place.

**The kernel.** An overlay in a user namespace discards writes properly, in 1.1 ms. But it failed on `/` and in a process
with a second thread, and a `SELECT` copied a whole database. Landlock takes 0.15 ms, but only refuses, so a reader with
a log line fails. It is used for programs that bypass libc: static ones, and any with Go's build id. That takes Linux 6.2, the first to cover
truncation. Without it, or in any second run but a replay, the run is stopped at the `exec`.

## What safety needed

- **Replays have processes of their own,** which stay fenced between tasks. A handle that a replay keeps would swallow a
  first run's rows, and rows in its buffer would reach the real file. They may be forks of a holder, but never become one.
- **Such a process ends with no exit handler or teardown,** since those would send what replays have gathered.
- **Files that set-up opened** for writing are swapped for nameless ones as a replay begins.
- **Stand-ins that hide real files are deleted after each replay.** If others are left, the process is replaced: a library
  may remember its temporary folder.
- **A replay can't take or make a result that stays** in its process. It fails with `DataLost`.
- **Nothing lifts the fence** for a task that is known to have finished. Dask's writers lift it only after a restored backup.
- **Writers' hidden drafts are not free in a replay.** A commit removes older drafts, which by then are a later job's.
- **A database's logs stay beside it.** With a stand-in for `-wal` and the real `-shm`, a reader would checkpoint from the wrong log.

## Cost

One worker of two slots, on a machine whose load was about twice its cores. Release and replays ran alternately, three
times. Two hundred tasks each wrote a small CSV file and returned 400 KB, unsaved. Then the worker was killed and restarted.

| | Seconds to have all again |
|---|---|
| Rewriting, as in the release | 2.5 to 3.5 |
| Replacing the process after any stand-in | 20 to 37 |
| Deleting those that hide real files, and keeping the process (two later runs) | 1.7 and 2.2 |

So a task that writes under a new random name each time still costs a process for each replay, here 0.1 to 0.2 s. In first
runs, `stat` (2.5 µs), `write` (0.5 µs) and starting a program (0.4 ms) took the same CPU time within the noise. Opening a
file, appending and closing it fell from 13 to 10 µs, as no stamp is taken.

## Wrong guesses

- I first let HDF5's "this file is open" flag through, as the old fence did. The seeded property found five files whose
  header or time had changed in 190 programs. That write is now left out, which also covers version 3 headers.
- A log that stays open was never seen, so its lines were repeated. Opening or writing such a file is now noted, but does
  not mark the task: that would save the result of every task that logs. It costs one `statx` for each descriptor that a
  task writes to. Noting it whenever a process holds such a file would cover buffers too, but would move every
  recomputation on a cluster with a log file to another process.
- I first made those tasks full replays. But an unmarked task may come out differently, so nothing checked its value. One
  that unpacked three files and listed them found none, and that was accepted. So the fence may alter what a run sees only
  if the first checksum binds it, and a task that only logs gets no stand-ins.
- I took any program with a dynamic loader to be visible. Go's make their own system calls, and Debian links them
  dynamically. Sealing every program would be exact, but would also deny lock files, SQLite's logs and a second run's new files.
- For the same reason, a static program always makes its task a replay. I had left it out, as it can't see stand-ins, and
  a write that Landlock denied then passed unnoticed.

## What is left

All of these need a result that was not saved.

- What a program or an unwatched client sends to a server is sent again.
- If the first run showed no file, a second run's appends and new files are real. That takes rows left in the buffer of a
  file that an earlier task opened, or a path that only the second run takes, such as filling a cache on another machine.
  Such a run shares its process with first runs. Leaving out its appends would swallow their buffered rows, and stopping
  it would turn a cold process's "loading" line into `DataLost`.
- The gate can't see other dynamically linked programs that make their own system calls.
- An SQLite writer that is stopped may leave an empty `-journal`, which SQLite ignores.
- A listing of a real folder, `dlopen` and static programs don't see stand-ins. The task then fails, or its value differs.

## The rules in detail

### Second runs

| A second run that | Then |
|---|---|
| Starts a static program, or one in Go | That can write only to `local_directory` and `/dev`. The run is killed before Linux 6.2, or if it is no replay |
| Starts any program, or sends a request that may change something | **That is repeated,** since a query looks like an insert. You get a warning, for the first ten tasks of a group |
| Returns another value | It [may fail with `ResultDiverged`](../docs/reference/promises.md#when-a-recomputed-result-differs). After a side effect other than a program or a request, it always does |

Lock files, `local_directory`, `__pycache__`, `~/.cache` and `/dev/shm` are written as usual. If the
first run left no files, a second run's new files are real too. So are its appends, if the first was
seen to make none. An older file's mode, owner and times stay as they are.

A replay's stand-ins are not seen by other tasks, even its own children, nor by `dlopen`, such a
program or a listing of an older folder. It can't read back an object that it uploads. It fails with
`DataLost` if it raises, or if its result or an input [can't be pickled](../docs/reference/dask-compatibility.md#results-that-cant-be-pickled).

So that no server is left half way through a change:

- A second run goes on to its end, even if its client closes. It is stopped only if it is cancelled,
  if nobody has wanted it for an hour, or if nobody wants it and it waits on a `Queue`, an `Event`
  or a lock.
- If the original turns up meanwhile, it is used once that run has finished, and no further run
  begins for its sake.

A task that a [restored backup](../docs/guides/backups.md) has as unfinished may never have run. So it may
make new files, and use variables, events, queues and datasets. It is killed before it changes an
older file, object or table, until you `retry` it. It may add to the end of an older file.
