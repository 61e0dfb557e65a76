# Saving a result in place of its lineage

## The problem

A task's record, with its arguments, stays for as long as anything made from it does. A loop of 300
rounds, each adding an argument of 1 MiB to a result of 1 MiB, left 310 MiB in the state folder,
while `status` said that the job held 1 MiB.

## What is saved, and when

The options were weighed by argument; only the last was built.

| Option | Cost |
|---|---|
| Forget old tasks, and keep more copies on workers | Losing those workers loses the answer |
| Give each task a running total of its lineage | Work and a field for every task of every graph. Sums count shared ancestors many times, and maxima miss most of them |
| Survey the lineages of a session's futures, now and then | Nothing for a user who stores under 8 MiB. A survey rests for 200 µs for each task that it visited |

Results whose lineages overlap are judged together, because saving one of them frees nothing. That
covers the partitions of a persisted array, and a list of each round's loss. They are saved when
the lineage is over twice their size. At equal size, persisting an array that came from the client
would copy it all through the scheduler for no gain.

A saved result can't be redone, so its inputs count as delivered. If one of those is random, and is
later lost, that is now `ResultDiverged` where it used to be a silent redo of the whole loop.

## Reading it back

The saved task's batch still names inputs whose batches are gone, and the fact that it was saved is
a later row. A restart used to skip such a task. Rewriting the batch would move it behind its
dependents, and a first pass for saved keys would read the journal twice. Instead, a task with a
missing input is now always created, as failed, and the later fact turns it into a literal. That
also replaced a special reply for batches that named a released input.

The first version left a standby deleting such tasks while a restart kept them. The simulator's
comparison of the two found it, in 3 of 300 seeds.

## Measured

Two workers, and the state folder's size afterwards, of which about 10 MiB is there when it is idle.
After each loop both workers were killed, and the answer was right.

| Loop | Arguments in all | State folder |
|---|---|---|
| 300 rounds, waiting for each | 300 MiB | 11 MiB |
| The same, all submitted at once | 300 MiB | 10 MiB |
| 4,000 rounds with arguments inside the tasks | 122 MiB | 20 MiB |
| `x = (x + array).persist()`, 120 rounds of 4 partitions | 240 MiB | 11 MiB |
| `scatter` each round, keeping every loss, with the scheduler killed twice | 300 MiB | 16 MiB |

## The rules in detail

### Lineage

In a loop, the lineage would grow without end. So when it passes 8 MiB, and twice the size of the
futures' results that came from it, the scheduler copies those results into the state folder. Only
then does it forget the lineage. It does the same after 32 rounds and 20,000 tasks. Results of over
1 GiB need that many tasks for each GiB, and must fit in a quarter of the state folder's room.

A value may contain futures. Whoever pickled it tells the scheduler, which keeps their results and
records for as long as the value's own. A second run would make other futures, so a user's result of
up to 16 MiB that contains any is saved in the state folder too.
