# A fleet that loses a fifth of its machines and its leader at once

**The question.** One machine can't hold 1,000 real workers with their data, and its lost nodes close their
connections. When a fifth of the machines fall silent at the night's peak, and the leader loses power, does
the night end within 1.35 times its clean time, with no healthy worker given up? How long does no task finish,
and what do small jobs see meanwhile? That takes 15 machines of workers, two schedulers and a client.
And are `join` and `anomalies` faster than in version 0.4 over real links?

## A first answer

These ran some hours before the release's last change, on 15 virtual machines of 8 cores, with 1,008 workers of 256 MiB
and tasks of 50 ms. Both answers were right, and no node passed 245 MiB.

| | Seconds | Longest gap | Small jobs' median and p99 |
|---|---|---|---|
| No fault, and no small jobs | 173.9 | | |
| 204 workers and the leader cut off after 1.5 million tasks | 233.4, or 1.34 times | 18.4 | 0.49, 17.6 |

All 804 other workers stayed, and 234,472 tasks ran again. With a fifth fewer workers for the second half and those
tasks, even an instant takeover would cost 1.2 times. The standby led 6.5 s after the cut, as etcd had lost a member
too. Then about 2 s went on finding it and starting link processes, 4 on handshakes and inventories, 3 on waiting for
the workers that never came, and 3 on five passes over the tasks. A shorter wait would save about a second, and risks
giving up healthy workers. Serving small jobs meanwhile would need a second kind of recovery. We did neither.

## Exchanges over real links

In turn on 14 of those machines, with 28 workers of 4 slots. Two hosts took 30 to 50% of their machines' time, and an
exchange goes at the pace of its slowest machine. Every answer was right, and no node passed its cap.

| Seconds | 05d18f14 | 0.4 | 05d18f14 |
|---|---|---|---|
| `join` | 44.3 | 62.1 | 49.7 |
| `anomalies` | 63.7 | 105.1 | 62.6 |
| `sessions` | 52.1 | 32.3 | 34.1 |

So `sessions` was still no faster than in 0.4. With those two machines swapped for others, a third host turned noisy:
0.4 took 45.1 and 34.2 s, the code before sections were packed 41.4 and 37.7, and 05d18f14 took 42.8 and 38.9.
[Sections between machines](packed-sections.md) has the trials that followed, and the two causes that they found.

## The released code

**The question.** Do those answers hold for the code as released, on 2,000 workers too, and what do two silent machines
cost `sessions`?

These are all the runs of 0.5. The first table is of `5f3c1045`, on 14 machines of 8 cores, with each peer run once on others of that kind. The second is of
`623c8028` and `14575502`, on 15 and 28 machines, with tasks of 50 ms and a floor of 154 s.

| Job | Arguments | Seconds | Floor | Peers |
|---|---|---|---|---|
| **28 workers of 4 slots** | | | | |
| Join of 126 GiB | `join`, as above | 35.7, 41.4 | 2.4 | Spark 86, Dask 205, Frisky none in 170 |
| A dataframe night that keeps 84 GiB on 56 | `sessions` | 54.5 (the machines' first job), 31.7 | 4.6 | Dask `KilledWorker`, Frisky none in 150 |
| The same, with machines cut off after 16 and 26 s | | 53.8 | | |
| An xarray night of that size | `anomalies` | 42.9, 43.6 | 6.8 | |
| An array of small blocks | `blocks --keep-mib 768` | 13.6, 12.7 | 0.3 | |
| 1 GiB that every slot wants | `broadcast` | 12.3, 15.5 | 4.0 | Dask 46.8, Frisky none in 100 |
| **14 workers of 8 slots and 16 GiB** | | | | |
| 3.5 million tasks | `nightly --keep-mib 24576` | 60.6, 51.5 | 8.9 | |

| Seconds | The night | Longest gap | Small jobs' median | Their 99th percentile |
|---|---|---|---|---|
| 3.1 million tasks on 1,008 workers | 178 | 1.1 | 0.40 | 0.86 |
| The same, when halfway a fifth of the machines go silent and the leader loses power | 237 | 11.1 | 0.38 | 14.7 |
| 6.2 million tasks on 2,016 workers | 202 | 1.9 | 0.59 | 6.75 |

**The answer.** The fault cost 1.33 times the clean run, and
no healthy worker was given up. It was not repeated on 2,000 workers.

- **2,016 workers** took 201.5 s, where an earlier run with no standby and no small jobs took 186.8. We don't know how
  much of that is theirs. At least one worker stalled past its lease, and one machine wrote half as much as the rest.
- **Two silent machines** cost `sessions` 1.7 times its better clean run; the goal was 1.4. Each is noticed only after 4 s,
  in which outputs that need its blocks wait, and those 8 s are 0.25 by themselves. A seventh of the machines is then
  missing while their blocks are made again. That is arithmetic: the run was not traced.
- **One node read 2,052 MiB** under a cap of 2,048, when the other machines' highest were 1,926 to 1,949. That sampler adds up
  processes one after another, so it [can count a moving result twice](bugs/audit-counts-a-starting-program-twice.md).
  We did not establish that it did here.

## With the scheduler's steps in Python

**The question.** The scheduler now takes a third as many tasks a second, and this night needs 20,000. Does it still end near its floor on
1,000 workers, and what does the same fault cost? One machine can't hold them with their data.

**The answer.** At `5f49bce7`, on 14 machines, with a standby and small jobs, once each. Both answers were right, and no worker passed 246 MiB.

| | Seconds | Longest gap | Small jobs' median and p99 |
|---|---|---|---|
| No fault | 186.5 | 2.1 | 0.47, 2.42 |
| 214 workers and the leader cut off after 1.45 million tasks | 238.6, or 1.28 times | 10.7 | 0.48, 13.0 |

The floor is 154 s. Of the 32 above it, about 9 pass before the fleet is busy, and 3 at the fit. In between, it finishes 19,000 tasks a second of a possible 20,000, which costs 8.
The other 12 are the last 30 s, at 14,000 a second, and the end. One machine spilled a third less than the rest, and may have been the cause.

**The next question.** A busy scheduler has since come to read for longer before it sends, and a shuffle to use several links to a holder. Do those answers
still hold, and are the shuffled nights any faster than 0.5's over real links?

At `46d8e3f6`, on other machines, the clean night took 254.5 s and the fault 289.0. Was that the build or the machines? A third set of machines was to run both builds in turn.

**It was the machines.** The later build, `ef47aa77`, took 186.4 s there, so the earlier was not run to its end. In the slow run 32,072 tasks ran again with no fault, as they
do to avoid a sick disk, and small jobs took 1.5 s, which suggests a slow scheduler too. Neither was traced. On the third set the scheduler used a whole core, and guards a
tenth of the workers' cores.

**The shuffled nights are no faster than 0.5's there.** These took turns on the second set, in this order. Every answer was right.

| Seconds | `46d8e3f6` | 0.5 | `46d8e3f6` | 0.5 | `46d8e3f6` | 0.5 |
|---|---|---|---|---|---|---|
| `join` | 86.2, the machines' first job | 55.2 | 46.1 | 68.7 | 61.2 | 49.9 |
| `sessions` | 34.5 | 56.5 | | 36.9 | 40.3 | |
| `anomalies` | 69.9 | 66.1 | | | | |

The join's links alone need about 30 s.
