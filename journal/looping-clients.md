# A client that takes results one at a time

**The problem.** Three ordinary programs drowned either the script or the cluster. All figures are
single runs on a busy machine.

| Program | Before | Now | dask.distributed |
|---|---|---|---|
| `compute` of an array of 0.4 GiB: the script's growth over the result | 2.0 | 1.02 | 2.0 |
| `get_executor().map`, 120 results of 15 MiB: the script's growth | 1.8 GiB | 92 MiB | 63 MiB |
| `as_completed`, 240 results of 8 MiB at 50 ms each, on two workers of 512 MiB: GiB spilled | 1.0 to 1.2 | 0.08 | 1.16 |
| The same: seconds, of which the loop sleeps 12 | 16.3 | 13.0 | 12.5 |

## Filling an array

A `compute` must get all its parts from one answer of the scheduler, or it could mix two generations
of a result. So parts are not copied as they arrive. They are fetched as before, and each is freed as
it is copied into an array whose pages take no memory until they are written. The peak is the same.

A dataframe is still joined by pandas, beside all its parts. Its Arrow columns are views of the
fetched bytes, which keep the numbers beside them alive, and the layout of its blocks decides the
last digits of sums along rows. `iter_batches` is the way to read a frame that nearly fills a script.

## Pacing

Workers already waited for results to be used before making more, but a result that a client held
counted as kept for ever. Now a client that lets go of a result which no task takes, while that
group has tasks left, counts as the user of the group's earlier results. That lasts for four times
the gap between its last two releases, so a client that only dropped one future costs 0.3 s.

| Change | GiB spilled | Seconds |
|---|---|---|
| Pacing, from the second release on | 0.31 | 15.2 |
| From the first | No change in the simulator | |
| No forecast of overflow for a group that is being read | 0.08 | |
| The next bytes are fetched while the loop works | 0.08 | 13.0 |

The guess that pacing began too late was wrong. The simulator showed memory level at 70% while
320 MiB were written: workers were writing ahead for an overflow that would never come.

Only bytes are fetched in the background. Loading a value can change a script's classes, so that
stays in the loop's own thread.

**Left.** A loop that pauses before it has dropped anything, or for more than four of its gaps, lets
the cluster run ahead and spill, as before.
