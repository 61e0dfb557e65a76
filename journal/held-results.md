# A held result is never undone

## The problem

When a lost result came out differently, all that was made from it was redone, unless a user had
read some. So holding a result, or publishing it, protected nothing. A frame was persisted from
Parquet files and published, the files were refreshed, and one worker was lost. The frame then had
rows of both days, with no error. Redoing also destroyed finished results whose tasks then failed.

`trials.py` and `debts.py` (391 lines) softened that. The first made other inputs again before giving
anything up, and waited 30 s for an absent holder. The second ran undone writers again, and withheld
results until they had. Five open bugs were gaps between them.

## The rule

A result *must stand* if it is delivered, has a future, or is marked, and so must all that it came
from (`descent.too_late`). A differing run of such a result is refused. Inner results are still
redone, so a plain `compute` of an unseeded graph survives a loss as before. Nothing that a user was
told of is ever undone, so nothing is owed, and nothing needs a trial. Both modules are gone.

## Options

| Option | Outcome |
|---|---|
| Count publishing as delivering, and no more | Not built. It leaves an unpublished persisted frame mixed |
| Let a user's own `retry` redo a held sibling that nobody has read | Built, to keep "mend the file, then retry" working. The simulator showed siblings' futures staying finished while their files were cut, in 4 of 500 seeds. Removed |
| Always keep the original if it comes back | It then disagrees with the file that the second run wrote. Now a differing run that was seen to write disputes the original |
| Dispute only that task | Wrong: in 1 of 2,000 seeds a summary of the old draws was delivered beside the new files. What was lost with it is disputed too. What is still ready stands |
| Save held results in the state folder | Not built. It would cover one machine too, but costs a file and a sync for each future |
| A second copy on another machine | Chosen, for results that have up to 16 MiB with their siblings, so that no large collection is doubled. At first it used only workers that were under half full, and the copy was dropped on demand. On an overfull cluster one kill then [lost such results](bugs/full-cluster-keeps-one-copy-of-held-results.md), so the copy is now spilled instead |

The walk that decides leaves a flag on every ancestor of what it found. So thousands of differing
results with one graph after them take one walk, where trials needed a budget and a queue.
`tests/core/test_many_differ.py` still finds the work linear.

## What it costs

- An unseeded persisted collection that loses a worker now fails, where it used to be redone.
  `replicate` or `repeatable` avoids that.
- Such a result waits without limit for a holder that has vanished, as a delivered one always did.
  An unread one used to be replaced after 30 s.

## Deadlines

An original that returned waited for a second run only for 60 s and ten times the task's usual
time. Then it was used, with its file half written. A client's close had a like deadline. Both existed
for a second run that waits for ever on a queue which the first had emptied. The worker can see that
a run is blocked so, and now ends only such a run. The rest finish.

Deleting the putting off of needless runs was a wrong guess. Without it, each run that ends lets
another begin, so a returned original waits for its whole lineage. It came back, at half the size.
So did the hand-over from a retiring worker: an original that waits is now copied like any result.

## The rules in detail

### A result that differs

A task that is unseeded, or reads a source that changes, may give another value when it is
recomputed. Two versions of a result are never mixed in one answer. So everything that was derived
from the first version is recomputed too, unless some of it can no longer change:

- A result that a user has read, holds a future for, has published, or has waited for and released.
  But if it is lost before the user's program has seen it finish, it simply becomes pending again,
  so `gather` and `wait` survive a lost worker. That needs the client to be connected, and the
  scheduler to stay up.
- The result of a task that has [side effects](../docs/reference/promises.md#how-side-effects-are-detected), or
  that returned `None`.
- A result that the scheduler has [saved in place of its
  lineage](saving-a-loop.md).

In those cases the scheduler [waits for the lost worker](../docs/reference/promises.md#when-a-recomputed-result-differs), and then
raises `ResultDiverged`.

If the task starts a program or sends a request, the original may disagree with what its second run
sent. So it raises that error at once, as do the unread results that came from it. Held results that
were not lost stand, and their client gets a warning. No copy of a result that you hold or have
published is deleted for any of this: once its worker is back, `retry` gives you the original.

Some results are known to differ, so they are saved in the state folder: one that holds futures, and
up to 16 MiB of a lazy collection with delayed calls, or of an unseeded model in one of dask-ml's
incremental searches. Its future is pending until then. That stops once a user would take over a
quarter of their `state_quota`, or of the disk's room, except for results of up to 16 MiB that hold
futures.

Results whose bytes differ are compared by a hash of their values. That ignores caches, padding,
data under masks, Arrow's chunks, pandas' blocks, the order of sets of objects, and which equal
parts are one object. It also ignores the timings of dask-ml's searches, and the times and ids of
Prefect's states. Any other attribute counts, such as a time that your task records.
