# One verdict for each machine

## The problem

On 20 machines of 8 workers, two shuffles took 63 s, and 69 with two machines cut off. With one link
of 50 Mbit/s the first had not ended after 220 s, and with one machine cut from most peers they took
224. Each sickness had its own path, by worker. A slow link needed 20 to 60 s of proof, counted only
an exchange's direct requests, and had only blocks made again.

## What we chose

Each machine has an account, by host, so it outlives reconnections. It is charged for waits
(`workers/holdups.py`), overdue tasks, lost workers and tasks that could not reach a server. At the
price of a loss, which is twice `worker_timeout` on every slot, all its workers are suspended
(`workers/verdicts.py`). Its results are then made again group by group, for at most three times what
it has cost so far. So an hour's result is not redone for a wait of ten seconds, and its machine still
stops making more.

A wait is put down to the end that is in far more waits. If one link is the only one waited for, both
ends are charged, and the one that turns out to have a second partner is to blame.

## Telling sick from busy

Our first wish was a rule with no ratio of rates: wait for the cost of a loss, and then act. It can't
keep healthy machines. Requests pile up at the slowest machine even if it is only half as fast, and
in a shuffle that is bound by links every slot then "waits for it" for the whole job. So only the time
beyond five times what a usual machine would take is charged, and a count with plenty of bytes is a
credit. The hard part is that usual rate, since one sick machine throttles all the others.

| Usual rate | What went wrong |
|---|---|
| The most that a usual machine has sent in a second | If the link is sick from the start, that is one burst: 74 MB/s for links of 250. A link 40 times slower took 21 s to judge. It is also stale after work that moves bytes more quickly |
| That, fading, and halved while a machine is itself waited for | Right for a fleet that is slow everywhere, but no higher |
| **That, between one reader's rate from prompt holders and as many times it as there are workers** | A link 10 times slower is still missed in the simulator, whose readers queue behind each other |

With nothing measured, a machine is taken to manage 100 Mbit/s.

A steeper charge, in full from ten times as slow, gave up a machine that was swamped for 8 s. Counting
only readers that had stood still for 2 s missed the shorter waits, so the charge samples who is late.

## Figures

Simulated seconds of two shuffles of 9 GiB on 10 machines of 2 workers, with the fault from the start.

| Fault | Seconds |
|---|--:|
| None | 19.1 |
| One machine is lost | 21.6 |
| One link is 3 times slower, which is no sickness | 28.9 |
| 10 times | 74.8 |
| 40 times | 36.3 |
| Two such links | 40.6 |
| One machine is cut from most peers | 38.9, and 80.6 before |
| A crash loop | 28.3 |

## What real machines showed

Seconds of the two shuffles on 20 machines, one run each. The later runs had other gains too.

| Fault | With the first verdict | Later |
|---|--:|--:|
| None | 62.9 | 49.1 |
| A link of 50 Mbit/s | 125.0 | 56.2 |
| Cut from most peers | 74.8 | |
| Its workers are killed every 10 s | 80.2 | |
| It is stopped for 95% of each second | 87.0 | 75.8 |
| Its packets to the bucket are dropped | 160.9 | 67.9 |

In the later clean run, no account passed 0.5 s of the 8 that a verdict takes.

- [Results were moved to the sick machine](bugs/results-moved-behind-a-slow-link.md), as it was idle.
  Placement spares a slow link within 2 s, so its account was never charged enough, and faded.
- A healthy machine's disk was timed at a sixteenth of the usual rate, though it kept pace with the
  others. That alone had 773 tasks run again. It must now also send slowly.
- A crawling machine got no verdict, as it sends plenty whenever it runs. A worker now says when it has
  stood still, and waits for it then count in full.
- On 2,000 workers the count took 4% of a saturated scheduler. It now comes every 2 s there.

## What it costs

- A sickness costs about 10 s of the whole fleet once, and about 3 s for each relapse.
- A task whose request was acknowledged before its route went waits for its library's read timeout.
- A machine that has recovered stays out for the rest of its time, at most an eighth of the fleet.
- `Reachability` stays, for one worker that nobody can read from, and for clusters of one or two
  machines. So do the measures of `speeds.py`, which only move work, and the rescue of single inputs
  from a slow disk. `speeds.py` lost its own judgement of senders.
