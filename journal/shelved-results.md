# Kept results that stay only in the journal

A kept result's bytes stayed in memory for as long as its task's record. For the night that was over a
third of the scheduler's memory, and 30 million tasks would have taken 9 GiB.

| Option | Verdict |
|---|---|
| Smaller records | They have about 340 bytes, of which few are spare |
| A file mapped into memory | It only hides the bytes, and a hung disk would stop the loop |
| A new reason to wait, while the bytes are read back | A task would be active and yet not need its inputs, which is a new state in all but name |
| Ready at once, and served from the journal as a literal is from its file | Built. Workers and clients already fetch those from the scheduler |

A result is shelved once it is released and the next write is on disk, so a failing disk shelves nothing.
Below 250,000 tasks none is, which bounds the rest at 250 MiB and spares a small cluster the reads.
The target's 30 million tasks took 196 bytes each, where a smaller run had taken 324.

What it cost: recovery fetched each such input by itself, where it came in the run. And a row that is
damaged while the scheduler runs now fails what needs it, with the error of a damaged literal. Before,
that showed only at the next start. It is not yet mended from a standby.

## Reading them back by batch

That fetch took the scheduler about 0.4 ms, so lost tasks could not run again faster than about 2,500 a second
in a cluster of any size. 130,000 tasks each took a shelved record of 200 bytes, and one worker of four was
replaced. Each row is one run on a busy machine.

| | Tasks a second at first | When they ran again |
|---|--:|--:|
| Each input is fetched | 2,840 | 390 |
| A batch's inputs are read together, and travel in the runs | 4,060 | 3,582 |

The result is still ready at once, so no state is new. Its takers stay WAITING until the read is answered, as
they do for their own batch's write. We first meant to let them go ahead, and fetch whatever was not back yet.
But a large cluster has free slots for all of them in the turn that wakes them, so nearly all would have fetched.

A read that fails or finds a damaged row lets them go without the bytes. The old path then judges the damage,
so that has one rule. Only four batches are read at once, so that the others' keys gather meanwhile.
