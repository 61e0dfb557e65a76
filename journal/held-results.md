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
