# A task has looked at all that its process has

## The problem

A task that uses what `functools.cache` or `sys.modules` has kept makes no look, so
[its cover](what-a-name-does-not-cover.md) can't be checked. We first guessed at what a process might
have kept: its first 16 reads, 512 in all, and only uncovered ones for other tasks. An independent
test got an old answer through each guess.

## The rule

Each look of an earlier task in the process counts as the present task's. If its cover lacks one, or
has another version, it gets a new process. A task with no cover lists nothing, so it counts as having
looked at everything. Where the process can't be replaced, the result is not kept.

## Options

| Option | Outcome |
|---|---|
| Higher limits | The same bug, later |
| List every task's looks | It slows jobs that have no cache |
| Trust the tasks of one submission, or of one function | Fast, but `day(n)` may use the file that `day(n - 1)` loaded |
| Drop only the user's modules between tasks | Libraries and the worker's attributes remember too |
| Make a result depend on the earlier tasks' files | One changed file would rerun unrelated tasks |
| **A new process** | Chosen |

A task like one whose own look was uncovered stays in its process, and is not kept. It would only load
the same again.

## Costs

One worker with four slots, on a busy machine, one run each:

| Work | Before | After |
|---|---|---|
| 30,000 uncached calls | 1.52 s | 1.57 s |
| 10,000 cached calls that read nothing | 0.96 s | 1.13 s |
| 1,000 cached calls that each read a file of their own | 0.21 s | 24.7 s |
| 200 cached Parquet files, summed | 0.37 s | 5.2 s |

So a cached task that reads its own file pays about 0.1 s of its slot, and loads again whatever its
module loads. Hits pay nothing. A cached job also ends the idle processes of uncached ones.

## Forks

The new processes were new Pythons, as only a library's import made a template. Now a cached task
that needs a process has the worker make one, with the checks imported. Processor time of the whole
cluster, on a crowded machine, one run each:

| Work | New Pythons | Forks |
|---|---|---|
| 200 cached calls that each read a file of their own | 33.6 s | 6.8 s |
| 100 that each read a Parquet file, which had a template already | 8.6 s | 6.5 s |

The rest is a process's start and end, with no large part in the checks. The release's 0.2 ms a call
needs one process for many files, and we found no proof that a task has left nothing in it. A count
of live objects misses an array that is filled in place, and all native memory.
