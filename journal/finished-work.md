# Finished work is not repeated

## The problem

A released result was made again whenever something that came from it was lost. One task cleared a
folder and 20 filled it. After one kill the clearing ran again with only the lost writers: 10 files
of 20, and no error. One `retry` left one file. Each earlier fix chose between an original and a
second run, and left the second run itself alone.

## Options

| Option | Outcome |
|---|---|
| Never repeat a task that was seen to have an effect | Unsafe. Clearing an empty folder shows nothing, and database servers are never seen |
| Keep only what Dask's writers and annotations declare | Leaves users' own writers as they were |
| Keep every result of up to 1 KiB | Chosen. It already arrives in `Done`, and a task that runs for its effect returns little. A mark adds results of up to 256 KiB, through `Saving` |
| Turn a kept result into a literal | Not built. That cuts its lineage, so no partial sum of an unseeded array could be redone |

A kept task still goes to IDLE when it is released. Only its bytes stay, and `Transitions.wait` finishes it
instead of waking its inputs. So releasing, forgetting and recovery needed no new state.

## A crash between the finish and the write

The clearing finishes, its writers start, and the scheduler dies before the journal has that.
Making every dependent wait for the write would put a sync on each level of a graph. Instead:

- Workers keep their last 1,024 reports, and bring those with data to the next scheduler.
- If that worker died too, the task must run again, so all that followed it must. Its checksum is
  kept out of the ring of recent results, which would have let its dependents' copies count. A dependent that
  is still running is killed, and the task waits for that. A late copy is refused.
- A later scheduler must refuse them too, though the task returned the same again. It
  [compares runs' numbers](bugs/cleared-writer-returns-after-two-crashes.md).
- Only what takes a *declared* writer's result waits for the write, since Dask's repeatable commits
  must all see one set-up. A `once` task waits for a write before it is sent.

## Inside a chain

A call that added rows and returned their count was fused with one that made a large result, so the
count was never a result to keep. Not fusing is [two to five times slower](writers.md#fusion), and
ending a chain where an effect is seen would rest on the gate alone.

So the task process notes each inner result that is small and plain (`task/data/progress.py`), and reports
it with a large result. A second run skips the steps before it. A redo from other inputs does not.
Only plain types are looked at, as pickling a frame to learn its size would cost more than fusion saves.

Keeping every such step would break "download to this machine, then load", which recovers today.
So a step that named an existing file runs again if that file is gone.

A chain still ends at a function that returns nothing. That also protects its effect when a later
step raises or is killed, which a report at the chain's end can't.

## Wrong guesses

- **`retry` gave up a kept ancestor unless an effect had been seen**, so that a mended file would be
  read again. With writes that the gate misses, the simulator lost files in 2% of its seeds. Nothing
  tells such a clearing from a read, so now only `repeatable` does.
- **Facts of a batch that dies in the same write were dropped**, to save bytes. A standby then kept
  the holds that those facts ended, in 3% of the seeds with standbys.

## What it costs

`python benchmarks/kept_results.py`, 100,000 tasks, three alternating runs on a heavily loaded machine. The
times also include [the run records](run-records.md), which were not timed apart.

| For each task | 0.4 | Now |
|---|---|---|
| Scheduler's CPU, 18 bytes | 17.2, 18.4, 21.8 µs | 19.4, 21.0, 30.8 µs |
| The same, 1 KiB | 22.3, 22.3, 23.3 µs | 21.7, 28.3, 29.6 µs |
| Journal, 18 bytes and 1 KiB | 128 and 128 B | 155 and 1,162 B |
| Memory, the same | 721 and 738 B | 798 and 1,866 B |
| Tasks a second on two workers, 900 bytes (`--cluster`, 20,000) | 3,592, 3,983, 4,828 | 3,867, 4,187, 4,608 |

Kept bytes count towards their user's quota until their batch is forgotten. Past 256 MiB a user,
only results of up to 128 bytes are kept, which is less than their task's row, and marked ones of up to 1 KiB.

One job gets worse: download, load, delete the download. If the loaded frame is lost, the kept path names no
file, and the load raises. `repeatable` on the download mends that.

## The rules in detail

### Chains and retries

A chain of steps may be fused into one task, which finishes with the last step. If its result is
lost, it resumes after the last step that returned up to 1 KiB of plain data: `None`, numbers, text,
dates and paths, or lists, tuples and dicts of those. A step that returned a file's name runs again
if the file is gone. A step that is `once`, or whose function returns nothing, ends its chain.

If the worker of a failed `once` task returns with the result, the failure is withdrawn. `once` means *at most* once:
nothing can make an effect happen exactly once without help from its target.

`retry` runs the failed task again, but no finished task whose result is saved. The inputs that a
failed task shares with other tasks are kept for it, in up to 1/32 of the cluster's memory, until
its future is released or the scheduler restarts. The retry uses them if a result that you hold was
computed from them. Other large inputs are recomputed, unless their tasks have side effects or are
`once`.

A cancelled task stays cancelled, even if it had failed first. Only an operator can retry another
user's task, unless that task has finished before without side effects.

| Case | What happens |
|---|---|
| A worker dies before the scheduler hears that a task has finished. On a busy cluster that can take 0.4 s, unless the task has side effects | The task counts as unfinished |
| The worker and the scheduler are both lost before that report is on disk, which normally takes 0.1 s. No client has heard of it by then | The same, and everything that followed the task runs again after it |
| An intermediate task with no side effects took a large input that was lost, and was recomputed differently | It runs again on the new input, unless it returned `None`, or it led to a result that a user holds or to a side effect |
| A user's room for results of up to 256 KiB is used up, or the state folder's disk is nearly full | A result with no side effects is saved only up to 128 bytes |
