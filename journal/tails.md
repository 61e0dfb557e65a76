# The lake night's two tails

[On 2,000 workers](where-the-time-goes.md), the last machines of two phases cost 36 of 120 s. We had put both
down to tasks that follow their kept parts. Each worker's own reports show that only the second is.

## The first: reads that nobody stole

| Workers that had read their last file | 10% | Half | 90% | 99% |
|---|---|---|---|---|
| At, in seconds | 40.7 | 43.4 | 46.7 | 55.6 |

A read takes only the lookup table, so any worker could have had it. The last ones read until 60 s, and
their totals and regroupings followed. Two faults in stealing would each do that.

- A thief takes from the far end of a backlog. That had the group-by's tasks, which may not leave their team, so
  only the one read that was queued in the window could move. Reads and gathers are now taken from behind them.
- A victim that gave nothing was left for the round. Thieves are tried emptiest first, and those are the ones that have
  dropped the table, as the night's 69 GiB of drops suggest that over 200 had. Each then used up three of the best victims. A victim now only loses a little rank to such a thief.

`python -m simulator.fleet_lake` has that night's sizes, times and rates, on machines whose speeds differ twofold. At 128 workers it shows no first tail
with either design, since a victim's window alone is then recalled often enough. So these faults are shown only by two tests of the core.

## The second: machines that have more parts than their speed is worth

[Levelling](levelling.md) foretold a worker's end once it had drained 64 tasks, and each had 24. It now counts by machine, from 32 tasks or four
for each slot. It also let one part of 90 MiB be on its way at a time, so the link idled between two. It now allows two.

Simulated seconds on 16 machines of 8 workers, with seeds 1, 2 and 3:

| | To the model | Scoring | GiB between machines |
|---|---|---|---|
| With evenly busy slots, and no link or disk | 27.9, 29.6, 27.5 | 21.0, 22.0, 19.5 | |
| Before | 41.7, 41.8, 38.9 | 29.6, 28.6, 24.7 | 12.1, 12.0, 11.9 |
| With the stealing above, and levelling by machine | 39.9, 41.5, **39.7** | 27.9, 26.7, 24.0 | 16.0, 13.8, 15.5 |
| And four small gathers ahead | 39.0, 41.8, 39.1 | 28.0, 26.6, 24.6 | 15.7, 15.5, 15.6 |

Of the 37 scenarios of `benchmarks.placement`, `heavy-tail` fell from 5.35 s to 4.66, and `models` from 4.76 to 4.59. Over six seeds
`disk-slows` rose from 12.29 to 12.46, and copied 15% more. The rest stayed within 1%. A sick machine's tasks have since been left to its own rule.

**What stands in the way.** A machine scores ten parts a second, and its link carries one. So it can shed a tenth of its work at most,
however early it starts, and the last real machine had lost 27% of its cores. Reading the file again elsewhere would need no link. But a finished
task runs twice only to avoid a sick machine, and we left that promise alone. [Spare runs](spare-runs.md) have since done that, and that entry traces the sixteen tasks below.

## Gathers that hold slots

A regrouping ran for 0.03 s and waited 0.3 s for its 5 MB, and a worker had two under way. Commit `85347fb9` allowed four for each slot, if they fit in a
32nd of its room. The simulator's links open at once, so it can't show the gain. **It was undone.** On three workers of 160 MiB, 1 to 7 of
60 outputs were then gathered twice in each of 12 runs, against none in 16 without it. Why was not traced. The fleet's second run had it.

## Not done

- **The barriers** before the group-by's outputs took 2 s together, so they were left.
- **Sixteen tasks ran again:** the table, its index and 14 reads, beginning as the scores did. That fits the [rescue from a sick disk](sick-machines.md), but the run
  kept no decisions to prove it. If so, its budget is too kind: it counted 2 s of tasks, and not the table's copies, and the reads ended 14 s later.
