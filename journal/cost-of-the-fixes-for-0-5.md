# What the fixes for 0.5 cost

The preview, `d2af37a9`, and `5beba477` ran in turn, three times each, on one machine of 32 cores
that ran nothing else:

```sh
python -m benchmarks.table nightly nightly-4 latency tiny-tasks blocks scoring \
    --columns slackwater --repeats 1 --seed 2028
```

| Seconds, in the order of the runs | Preview | With the fixes |
|---|---|---|
| The nightly graph on 64 nodes | 15.5, 16.5, 14.9 | 14.5, 17.9, 15.1 |
| The same on 4 workers of 8 slots | 10.8, 14.8, 13.1 | 11.2, 12.5, 11.8 |
| 32,768 small blocks | 3.38, 4.84, 3.68 | 3.18, 3.56, 3.16 |
| Its fullest node, in MiB | 884, 859, 870 | 1,053, 1,132, 1,066 |
| Scoring with a hot value | 9.67, 12.0, 10.1 | 8.88, 9.47, 8.82 |
| 100,000 empty tasks | 1.84, 2.27, 2.29 | 1.84, 2.05, 1.82 |
| One task, in ms | 3.51, 4.95, 4.37 | 4.15, 4.18, 4.07 |

No time is worse beyond the noise. The host was busy in the second round. A node of the job on small
blocks takes about 200 MiB more, probably because used processes are no longer replaced in order to
share libraries.

`33487076` then ran in turn with the preview on a busier host. The nightly graph on 64 nodes took 21.5,
20.3 and 20.9 s against 24.6, 22.2 and 21.3, and on 4 workers 12.4, 12.2 and 11.1 against 12.5, 13.2
and 11.4.

`1760edfe`, which starts no task before its submission is on disk, ran in turn with it too:

| In the order of the runs | Preview | With the fixes |
|---|---|---|
| The nightly graph on 64 nodes, in seconds | 19.7, 17.7, 12.7 | 16.3, 18.2, 14.1 |
| The same on 4 workers of 8 slots | 9.54, 10.3, 10.1 | 9.50, 9.33, 8.98 |
| One task, in ms | 3.03, 3.30, 3.03 | 3.78, 3.87, 3.76 |

So a round trip costs one more sync, a quarter more on that disk. On a busy one it went from about 16 to 26 ms.

`7bb742ac`, on a busier host, took 15.9, 19.9 and 16.3 s on 64 nodes against 20.3, 20.3 and 13.6, and
12.1, 11.3 and 9.84 s on 4 workers against 11.7, 11.5 and 9.84. One task took 5.40, 4.95 and 4.61 ms
against 4.36, 3.94 and 3.13.

`071233c1`, which notes the files that each task reads, took 15.4, 13.6 and 13.9 s on 64 nodes against
18.0, 13.6 and 13.4. On 4 workers it was slower in two rounds: 13.2, 9.72 and 12.6 s against 11.2, 12.0 and 9.26.
One task took 4.90, 4.55 and 6.07 ms against 4.36, 4.61 and 3.30.

`0c368b6b`, which also notes the sources of a task's files, took 20.1, 20.1 and 18.3 s on 64 nodes
against 20.4, 18.7 and 18.6. On 4 workers it was slower in every round: 15.1, 11.7 and 11.2 s against
10.8, 11.2 and 10.8. One task took 4.23, 3.36 and 4.22 ms against 5.22, 2.88 and 3.09.

`10406f7b` took 19.3, 16.9 and 18.5 s on 64 nodes against 21.8, 17.9 and 17.5, and 9.28, 9.13 and 9.38 s
on 4 workers against 11.1, 9.65 and 9.20. One task took 3.65, 3.47 and 3.29 ms against 3.12, 2.99 and 2.76.

Calls with large objects as arguments took 2 to 2.7 times as long, in one run each on a busy machine,
since arguments that share objects are now pickled together. Each process loads its own copy of a
value whose class is a user's. Such idle processes can fill most of a cap for a while, and persisted
partitions are then not kept loaded.

The later commit also has the speed work that followed the preview, so a small cost could be hidden.
Jobs that relied on [forks of used processes](bugs/forks-of-used-processes-repeat-rows.md) were not
timed again, nor were writers, or reads with a user's token. Each bug's entry has its own cost.
