# Figures from earlier commits

[The benchmarks](../docs/benchmarks.md) give one commit's figures. These are older, or
were set aside. All ran on a virtual machine of 32 AMD EPYC cores and
125 GiB. Rows marked † ran beside other work, at a load of 8 to 65, so trust their bytes more than
their seconds. Rows marked ‡ ran four at a time, each on 8 cores of its own.

## Version 0.6 beside 0.5

Release 0.5 (`ee1eae7b`) ran once and `4d9e8730` twice, in turn, with seed 2028. A third round was cut for lack of time. The host was
crowded: the cores waited for 14% as long as they ran in the release's first four rows, 1% in its last two, and 4% and 12% in 0.6's two
rounds. So only the bytes are sure. Every answer was right, and no node passed its cap.

| Row | 0.5, seconds | 0.6 | 0.5, GiB sent and written | 0.6 |
|---|---|---|---|---|
| `nightly` | 20.6 | 19.7, 18.1 | 4.8, 11.7 | 4.9, 11.8 |
| `sessions` | 28.4 | 21.6, 19.6 | 13.1, 10.4 | 8.4, 8.5 |
| `join` | 31.1 | 23.7, 23.1 | 17.7, 14.4 | 19.6, 12.6 |
| `transpose` | 24.4 | 18.5, 15.4 | 18.2, 14.2 | 18.4, 11.9 |
| `tpch` | 27.4 | 26.2, 28.2 | 8.6, 0 | 5.9, 0 |
| `anomalies` | 56.3 | 55.1, 72.0 | 24.2, 9.1 | 23.8, 3.4 |

The release was not run on the other rows there. Against the next table, which is from a quieter day and from before the release's last fixes, `records`,
`tiny-tasks`, `nested`, `blocks`, `nightly-4` and `queueing` take 1.5 to 3.2 times as long. On four busy cores, once each, `records` took 49.8 s in the release and 52.6 in 0.6,
so that loss came before the release.

## Version 0.5 beside Dask and Frisky

Version 0.5 at commit `623c802`, with seed 2028, in seconds unless a row says otherwise. Slackwater's
figure is the median of three runs, with their range. A peer's is one run, and is **bold** where it wins.
† marks a run in which a node passed its cap, and ‡ one from another day, with seed 2027. An empty
cell was not measured. Sent and written are Slackwater's, in GiB. That version's scheduler took its
steps in C, and rows of very short tasks [take longer in Python](steps-in-python.md).

| Job | Row | Floor | Slackwater | Dask | Frisky | Sent | Written |
| --- | --- | --- | --- | --- | --- | --- | --- |
| **The nightly graph** | | | | | | | |
| 64 nodes of 256 MiB | `nightly` | 3.96 | 11.4 (11.1 to 11.6) | no answer in 240 s ‡ | | 4.7 | 12.0 |
| 4 workers of 8 slots and 4 GiB | `nightly-4` | 4.04 | 9.1 (8.91 to 9.32) | | | 0.7 | 7.0 |
| Small jobs beside it, among 600 users: 95th percentile | `fairness` | | 0.308 (0.252 to 0.361) | | | 1.5 | 0.0 |
| **8 workers of 4 slots and 2 GiB** | | | | | | | |
| Dataframe night, 24 GiB kept | `sessions` | 7.32 | 21.7 (20.2 to 22.1) | KilledWorker ‡ | | 11.1 | 10.5 |
| xarray night, 24 GiB kept | `anomalies` | 19.5 | 54.6 (52.1 to 56.7) | | | 23.2 | 2.2 |
| Array of 32,768 small blocks | `blocks` | 0.311 | 3.22 (3.16 to 3.28) | | 76.4 ‡ | 0.8 | 0.0 |
| Join of 22.5 GiB | `join` | 3.05 | 17.8 (17.4 to 19) | 85.3 ‡ | no answer in 120 s ‡ | 17.3 | 13.0 |
| Rechunk of 20 GiB | `transpose` | 0.589 | 10.5 (10.3 to 10.6) | 30.3 ‡ | 71.9 † ‡ | 18.4 | 11.5 |
| Join of 10 partitions | `small-join` | | 0.378 (0.356 to 0.406) | 1.68 ‡ | 1.21 ‡ | 0.0 | 0.0 |
| Sort of 10 partitions | `small-sort` | | 0.476 (0.454 to 0.544) | 1.81 ‡ | 1.3 ‡ | 0.0 | 0.0 |
| TPC-H at scale 10, all 22 queries, caps of 4 GiB | `tpch` | | 25 (24.9 to 29.1) | 71.2 ‡ | 51.5 ‡ | 8.6 | 0.0 |
| **Hot values** | | | | | | | |
| Array of 1 GiB, to 8 workers of 4 slots | `broadcast` | 1.22 | 2.88 (2.81 to 3.06) | 4.08 ‡ | 18.2 † ‡ | 7.0 | 0.0 |
| Dict of 2 GiB, on a worker of 8 slots | `lookup` | 16.2 ‡ | 23.7 (20.9 to 29.9) | **21.1** | **22.7** | | 0.0 |
| Scoring in pure Python, likewise | `scoring` | 6.31 ‡ | 13.9 (13.1 to 16.2) | 45.2 ‡ | 43.5 ‡ | | 0.0 |
| Nested dataclasses, likewise | `records` | 2.83 ‡ | 11.7 (10.2 to 16.2) | **11.5** | **11.6** | | 0.1 |
| **4 nodes of one slot and 512 MiB** | | | | | | | |
| Cumulative sum of 6 GiB | `cumsum` | 1.79 ‡ | 5.46 (5.1 to 5.65) | 13.5 ‡ | 17.4 ‡ | | 0.0 |
| Stencil over 4.5 GiB | `overlap` | 1.57 ‡ | 3.21 (3.1 to 3.43) | 9.54 ‡ | 8.28 † ‡ | | 0.0 |
| **The cost of a call** | | | | | | | |
| One task, submit to result, ms | `latency` | | 3.78 (3.76 to 3.87) | 11 ‡ | **0.658** | 0.0 | 0.0 |
| `map` of 100,000 empty tasks | `tiny-tasks` | | 1.66 (1.63 to 1.77) | 58.4 ‡ | 4.15 ‡ | 0.1 | 0.0 |
| `scatter` of 1,000 values of 200 KB | `scatter` | | 0.958 (0.913 to 1.02) | **0.561** | **0.157** | 0.6 | 0.0 |
| A lock around a `put` and a `get`, ms | `queueing` | | 5.99 (5.54 to 6.21) | **3.39** | | 0.0 | 0.0 |
| A cluster's first nested job, `fib(5)` | `nested` | | 0.637 (0.608 to 0.702) | **0.111** | | 0.0 | 0.0 |

## Version 0.3 beside Dask and Frisky

Version 0.3 at commit `6757c70`, in seconds unless a row says otherwise. Slackwater's figure is the median of three
runs, with their range (two runs for `nightly`). A peer's is one run, and is **bold** where it wins.
In this table † marks a run in which a node passed its cap, and an empty cell was not measured. Sent and written
are Slackwater's, in GiB. The seed was 2027.

| Job | Row | Floor | Slackwater | Dask | Frisky | Sent | Written |
| --- | --- | --- | --- | --- | --- | --- | --- |
| **The nightly graph** | | | | | | | |
| 64 nodes of 256 MiB | `nightly` | 4.06 | 12.1 (11.5 to 12.8) | no answer in 240 s | | 5.1 | 12.4 |
| 4 workers of 8 slots and 4 GiB | `nightly-4` | 4.09 | 9.09 (8.67 to 10) | | | 0.7 | 6.3 |
| Small jobs beside it, among 600 users: 95th percentile | `fairness` | | 0.308 (0.251 to 0.309) | | | 1.6 | 0.0 |
| **8 workers of 4 slots and 2 GiB** | | | | | | | |
| Dataframe night, 24 GiB kept | `sessions` | 7.28 | 30.7 (28.7 to 46.3) | KilledWorker | | 10.3 | 28.4 |
| xarray night, 24 GiB kept | `anomalies` | 17.7 | 68.6 (67.7 to 69.6) | | | 32.4 | 20.3 |
| Array of 32,768 small blocks | `blocks` | 0.287 | 3.69 (3.65 to 3.74) | | 76.4 | 0.7 | 0.0 |
| Join of 22.5 GiB | `join` | 3.04 | 21.8 (21.3 to 21.9) | 85.3 | no answer in 120 s | 17.4 | 13.8 |
| Rechunk of 20 GiB | `transpose` | 0.601 | 13.6 (12.9 to 14.2) | 30.3 | 71.9 † | 19.0 | 12.8 |
| Join of 10 partitions | `small-join` | | 0.356 (0.284 to 0.358) | 1.68 | 1.21 | 0.0 | 0.0 |
| Sort of 10 partitions | `small-sort` | | 0.394 (0.394 to 0.471) | 1.81 | 1.3 | 0.0 | 0.0 |
| TPC-H at scale 10, all 22 queries, caps of 4 GiB | `tpch` | | 24.7 (24.2 to 25.4) | 71.2 | 51.5 | 8.8 | 0.0 |
| **Hot values** | | | | | | | |
| Array of 1 GiB, to 8 workers of 4 slots | `broadcast` | 1.17 | 2.61 (2.6 to 2.69) | 4.08 | 18.2 † | 7.0 | 0.0 |
| Dict of 2 GiB, on a worker of 8 slots | `lookup` | 16.2 | 21.8 (20.8 to 23.3) | **18.3** | **17.2** | | 0.0 |
| Scoring in pure Python, likewise | `scoring` | 6.31 | 13.6 (12.1 to 13.7) | 45.2 | 43.5 | | 0.0 |
| Nested dataclasses, likewise | `records` | 2.83 | 31.8 (30.9 to 33.8) | **8.61** | **8.94** | | 0.1 |
| **4 nodes of one slot and 512 MiB** | | | | | | | |
| Cumulative sum of 6 GiB | `cumsum` | 1.79 | 5.61 (5.46 to 5.64) | 13.5 | 17.4 | | 0.0 |
| Stencil over 4.5 GiB | `overlap` | 1.57 | 3.63 (3.57 to 3.72) | 9.54 | 8.28 † | | 0.0 |
| **The cost of a call** | | | | | | | |
| One task, submit to result, ms | `latency` | | 1.85 (1.78 to 1.91) | 11 | **0.743** | 0.0 | 0.0 |
| `map` of 100,000 empty tasks | `tiny-tasks` | | 4.13 (4.02 to 4.39) | 58.4 | 4.15 | 0.1 | 0.0 |
| `scatter` of 1,000 values of 200 KB | `scatter` | | 1.51 (1.34 to 1.62) | **0.716** | **0.15** | | 0.0 |
| A lock around a `put` and a `get`, ms | `queueing` | | 6.77 (6.72 to 6.79) | **4.14** | | | 0.0 |
| A cluster's first nested job, `fib(5)` | `nested` | | 1.08 (1.01 to 1.35) | **0.0907** | | | 0.0 |

## Version 0.4 beside 0.3

The nightly graph on 64 nodes of 256 MiB, on an idle machine of 32 cores, run alternately. Every
answer was right, and no node passed 247 MiB. The last column is the median of 1,000 calls of
`submit(abs, i).result()` on one worker.

| Version | Seconds | GiB written | One task, ms |
|---|---|---|---|
| 0.3, commit `886ec63` | 20.1, 15.5, 15.9 | 12.4 to 12.5 | 1.3, 1.2, 1.3 |
| 0.4 | 18.5, 19.6, 17.9 | 14.3 to 15.1 | 2.4, 2.7, 2.1 |

## The peers on a crowded host

For version 0.5's table the peers ran again, with seed 2028. That machine's cores waited 5,450 s for
their host, and ran for 8,260. The same versions took about twice as long as above, and so did most
floors, which use no cluster. Slackwater then ran on a machine that waited 320 s and ran for 14,900,
and whose floors were within about a tenth of those above. Setting the two side by side would have doubled
its lead, so the table keeps the peers' earlier figures, except where they also ran on the second machine.

Every answer that came was right. Rows and cells that are missing were not run, for lack of time.

| Row | Dask | Frisky |
|---|---|---|
| `nightly` | No answer in 240 s | |
| `join` | No answer in 120 s | |
| `transpose` | 47.8 | No answer in 120 s |
| `small-join` | 2.66 | 3.86 |
| `small-sort` | 3.10 | 3.35 |
| `tpch` | 129 | 93.7 |
| `broadcast` | 8.90 | 33.2, over its cap |
| `lookup` | 40.0 | 27.2 |
| `scoring` | 90.8 | 79.2 |
| `records` | 17.4 | 16.8 |
| `cumsum` | 30.3 | 34.8 |
| `overlap` | 22.3 | 18.6, over its cap |
| `latency`, ms | 23.0 | 2.70 |
| `tiny-tasks` | 111 | 10.1 |
| `scatter` | 1.01 | 0.235 |
| `queueing`, ms | 9.86 | |
| `nested` | 0.145 | |

## Version 0.2 beside Dask

Commit `6f7e05a` and Dask 2027.1.0, in seconds unless a row says otherwise: the median and range of
three runs, and one run of Dask, which had no memory limit in `nightly`. The arguments are those of
`python -m benchmarks.compare`. This commit's TPC-H used a shortcut in reading Parquet, which
changed answers, and has since been [made exact](same-as-dask.md).

| Job | Arguments | Slackwater | Dask | Notes |
|---|---|---|---|---|
| **8 workers of 4 slots and 2 GiB** | | | | |
| Join of 22.5 GiB | `join` | 24.2 (21.6-24.2) | 90.6 | Sends 19.2 GiB and writes 15.4 |
| Rechunk of 20 GiB | `transpose` | 13.0 (12.1-13.2) | 30.7 | Sends 17.6 GiB and writes 11.5 |
| Sort of 8 GiB † | `large-sort` | 18.0 (17.2-20.2) | No answer in 90 | Writes 10.0 GiB, more than its input |
| Join of 9 GiB on strings † | `string-join` | 23.5 (21.5-25.6) | `KilledWorker` | Writes 10.1 to 12.6 GiB |
| Skewed join of 9 GiB † | `zipf-join` | 7.8 (6.1-8.4) | 32.4 | Writes 2.8 GiB, and Dask 12.3 |
| Group-by of 8 GiB into 10 million groups † | `many-groups` | 15.4 (13.7-15.8) | No answer in 90 | Writes 6.4 GiB |
| Sort, 10 partitions † | `large-sort --part-mib 4 --keep-mib 5` | 0.38 (0.36-0.44) | 2.99 | |
| Join on strings, 10 partitions † | `string-join`, likewise | 0.51 (0.51-0.59) | 2.45 | |
| Skewed join, 10 partitions † | `zipf-join`, likewise | 0.37 (0.31-0.38) | 2.65 | |
| Group-by, 10 partitions † | `many-groups`, likewise | 0.44 (0.32-0.48) | 2.44 | |
| TPC-H at scale 20, 15 queries | `tpch --repeats 1` | 1.41, geometric mean | 6.20 | From 2.1 times as fast (Q22) to 12 (Q6). One run |
| TPC-H, Q1, Q5 and Q9 | | 2.99, 3.98, 5.35 | `KilledWorker` | |
| TPC-H, Q12, Q17, Q19 and Q21 | | 1.56, 2.12, 1.42, 4.42 | `KilledWorker`, and on Q17 no answer in 70 † | |
| **Hot objects, on one worker of 8 slots** | | | | |
| Dict of 2 GiB, cap of 16 GiB ‡ | `lookup` | 25.5 (23.3-26.1) | 20.4 | Dask wins, as it never pickles the dict |
| Dict of 2 GiB, cap of 6 GiB ‡ | `lookup --cap-mib 6144` | 25.2 (24.1-25.5) | 20.1 | Dask wins, and peaks at 2.1 GiB against 3.0 |
| Dict of 512 MiB, on 4 workers ‡ | `lookup --nodes 4 --slots 4 --cap-mib 2048 --keep-mib 512` | 10.1 (9.5-10.4) | No answer in 60 | |
| Scoring in pure Python ‡ | `scoring` | 12.3 (12.2-12.4) | 47.6 | Peaks at 1,297 MiB, and Dask at 474 |
| Forest of 256 MiB ‡ | `forest` | 3.4 (3.4-3.7) | 6.3 | Peaks at 775 MiB, and Dask at 429 |
| **Nodes of one slot and 256 MiB** | | | | |
| Nightly graph, 64 nodes | `nightly --nodes 64` | 14.8 (14.0-16.7) | 227.5 | Version 0.1 (`2ceae8e`), run in turn: 13.8 (12.6-13.9). Writes 12.8 GiB and sends 4.6, and Dask sends 84. On other days Dask took 142 and 163 |
| Nightly graph, 8 MiB parts, paced | `nightly --nodes 64 --part-mib 8 --pace-ms 50` | 21.8 (21.7-22.3) | 32.4 | The floor is 19.3 |
| One task, submit to result, ms | `latency` | 1.58 (1.49-1.63) | 10.9 | Version 0.1: 1.66 (1.61-1.68). The 99th percentile is 5.9, against its 4.8 and Dask's 20.8 |
| A hot table used in waves † | `waves --nodes 64` | 28.4 (28.3-28.4) | 34.0 | Sends 0.99 tables a node, and Dask 5.9 |
| Spill storm † | `storm --nodes 64 --pace-ms 50` | 8.7 (8.6-8.8) | 12.8 | Writes nothing, and Dask 6.2 GiB |
| Small jobs beside `nightly`, 600 users and 50 busy clients † | `fairness --scale 0.2 --clients 600 --busy-clients 50` | 0.31, 95th percentile | Not run | 0.42 at worst. Two runs, on 32 nodes |
| **4 nodes of one slot and 512 MiB** | | | | |
| Six large inputs a task † | `many-inputs` | 4.4 (4.3-5.2) | `KilledWorker` | Writes 0.15 GiB of 30 |
| Cumulative sum † | `cumsum` | 5.5 (5.2-6.1) | 17.4 | Writes nothing, and Dask 4.5 GiB |
| Stencil † | `overlap` | 3.7 (3.3-4.5) | 12.1 | Writes nothing, and Dask 0.6 GiB |
| Climatology † | `climatology` | 24.7 (24.0-26.7) | 64.6 | Writes 2.7 GiB, and Dask 30.7 |
| Square matrix product † | `square-product` | 27.6 (26.1-28.3) | 43.2 | |
| Loop of persists † | `persist-loop` | 20.3 (20.1-23.2) | 51.2 | |

## Part of the way to version 0.3

Commits `68fccaf` and `72d2717` (version 0.2), run in turn on machines of 8 cores. Every run is given.

| Job | `68fccaf` | 0.2 |
|---|---|---|
| `heavy-tail` | 10.7 | 15.4 |
| `large-sort` | 7.8, 7.6 | 9.4, 8.5 |
| `zipf-join` | 3.8, 3.5 | 4.4, 4.3 |
| `fairness` on 8 nodes, 95th percentile | 0.70 | 0.63 |

## Other measurements

Single runs, unless a range is given. *Earlier* is a commit shortly before version 0.2, and *0.3*
one on the way to it.

| What | Script or source | Commit | Result |
|---|---|---|---|
| The scheduler alone, with 2,000 paced stand-in workers and TLS † | `benchmarks/scheduler_alone.py` | 0.3 | 12.3 µs of CPU a task, and 3.0 to 3.5% of a core when idle |
| A standby's takeover, with 2,000 stand-in workers † | `benchmarks/takeover.py` | 0.3 | Work resumes after 7.8, 8.7 and 9.6 s, and nothing is recomputed. With 250 workers frozen too, 10.7 s, and 302,112 tasks are recomputed |
| Nearly full workers under a mix of awkward tasks, for 30 minutes † | `benchmarks/soak.py` | 0.3 | None of 64,817 tasks starts twice, and the ledger charges at most a tenth more than is held. With caps of 512 MiB and six users it charges 15% more |
| A simulated night: 2,000 workers of 16 GB, 3 million tasks, 40 TB kept, 132 faults | `python -m simulator.fleet` | `6f7e05a` | 1.08x its floor, with no promise broken. Of 12.9 TB copied, 0.05% is refetched, and slots are held up 0.57% of the time |
| A simulated join of 40 TB on that fleet | `python -m simulator.fleet_join` | Earlier | 55.6 s, with floors of 16 s each for disks and links |
| XGBoost on 2 GB, 4 workers of 2 slots | `benchmarks/boosting.py` | Earlier | Trains in 27.2 (26.0-29.3) s, and on Dask in 27.8 (27.4-31.3). On a busy machine, later, Dask was ahead by up to a tenth in both libraries |
| LightGBM, likewise | The same | Earlier | Trains in 23.5 (22.6-25.9) s, and on Dask in 24.3 (19.1-27.6). **Dask wins** at predicting: 1.5 s against 2.2 |
| A cluster's first nested job, `fib(5)` † | [Journal](tasks-that-wait.md) | Earlier | **Dask wins**: 0.09 s against 1.13. The next, `fib(10)`, takes 0.33 against 0.36 |
| A lock, and a queue's `put` and `get` † | No script is kept | Earlier | **Dask wins**, as it syncs nothing to disk: 0.8 and 0.6 ms against 1.7 and 1.3 |
| Random reads of 700,000 nested dataclasses † | [Journal](hot-values.md) | Earlier | **Dask wins** on Python 3.11: 14.5 s against 31 to 41. On 3.13 Slackwater takes 3.7 |
| A torch model of 200 MB † | The same | Earlier | 2.6 s against Dask's 3.8 to 6.6, but **in 1.7x its memory** |
| `scatter` of 1,000 values of 200 KB † | [Journal](uploads.md) | 0.1 | **Dask wins**, with one copy in memory and none on disk: 0.3 to 0.8 s against 1.1 to 1.8 |
| Seven small dataframe, array and bag jobs on 16 nodes | `python -m benchmarks.compare realistic` | 0.1 | 1.4 to 5.8 times as fast as Dask without a memory limit |
| Workers of 16 GB, with results of 2 to 4 GB | `python -m benchmarks.compare real-size` | 0.1 | 1.6 and 3.3 times as fast, on two machines. It follows what a first touch of memory costs there |
| A paced `nightly` on 32 nodes, under faults | `python -m faults cost` | 0.1 | 1.06x the clean time with one node killed and one frozen, and 1.02x with the scheduler restarted |
| One task with a million inputs, or one `gather` of a million keys | `benchmarks/scheduler_stalls.py` | 0.1 | Stalls the scheduler for 0.6 or 0.9 s |

## On real machines

Single runs on 14 machines of 8 cores, from an outside harness whose warm-up imports no library.

| Job | Version 0.2 | On the way to 0.3 |
|---|---|---|
| `join`, 126 GiB | 59.3 to 78.2; 70.8 with a machine destroyed, against 54.8 | 37.9 to 41.7 |
| `sessions` and `anomalies` | 58.9 to 69.4, and 191 | 28.8 to 40.7, and 50.8 |
| `broadcast`, 1 GiB | 23.0 to 38.4 | 11.5, 14.0 |
| `transpose`, 112 GiB, and 62.5 GiB on 1,000 nodes | 35.8, 52.5, and 52.9, 56.7 | |
| `nightly`, 3.5 million tasks | 172 | 41.8 to 52 |
| `nightly`, 280 GiB in 16 MiB parts | 27.8 to 34, writing 174 GiB | 31.5 to 34.7 |
| `nightly` on 1,000 nodes, and with 8 MiB parts | 173 to 247, and 43.7 to 73.2 | 176.2, and 42.4 to 48.2; 51.1 with a slow disk |
| `nightly` on 2,000 nodes | 454, with no standby | 188.7; 191.1 with the leader cut off and nothing run again |
| `join` on 1,000 nodes, 53 GiB | 100 | 77.7 with [sites](sites.md), and 95 to 114 before |
| The same, 220 GiB in 50,000 partitions | 284.5 | |
| `sessions` with one machine's disk, link or CPU slowed halfway, or the machine lost | | 40.1, 52.2, 35.2, 39.3, against about 35 |

## What the fixes of version 0.4 cost

- Graphs of very many short tasks for each slot take [up to five times as long](tiles.md#what-that-costs)
  without tiles, and the scheduler needs about 500 bytes for each task. The nightly job on one
  machine takes [up to a quarter longer](earlier-figures.md#version-04-beside-03).
- Running tasks stand still from 3.5 s into a scheduler's absence until it has recovered. Only one
  that then raises, as on a timeout of its own, is run again. A killed worker's tasks may start
  elsewhere up to 4 s later.
- Work that needs an irreplaceable result from a vanished machine waits for an operator, and so does
  a cluster whose last leader never returns from a full outage.
- A result that is not a scalar or a plain array is pickled and hashed twice: 7 ms more for a frame of
  80 MB. A right or outer merge of a category with another type must fit whole.
- Anyone's `client.run` or plugin drops what all users' tasks had cached in modules. A plugin's
  `teardown` may delay a worker's end by 30 s.
- A lock that was waited for takes one more round trip. Results with futures in them, up to 16 MiB,
  and each change to an Optuna study with no database are written to the state folder.
- Each result waits for one write to the state folder, and to standbys and etcd. That
  [about doubles](earlier-figures.md#version-04-beside-03) the time of one tiny task.
- A task that holds an exclusive file lock starts again if its scheduler is frozen or silent for 13.5 s. If a worker
  vanishes unseen across a clean restart of the scheduler, its unfinished tasks wait 73 s.
- An original that returns waits for a second run of its task that has begun. When a lost result comes
  out differently, the released inputs of what was made from it run once more.
- A held result that comes out differently waits up to 30 s for a lost worker that may be back. After a
  short pause, what follows from the second runs that had begun is run again too, which can be a whole job.
- Released results are deleted only once their release is in the state folder. A suspended client keeps
  its work until its connection closes.
- The last worker takes all of `drain_timeout` to stop if a lost peer is not known to be gone. `retire`
  fails if no other worker can take the unclaimed results.
- The client walks the data of a script's class, and the globals that its methods name, whenever it sends
  or loads one: about 1 s for a global of 50,000 entries. A million small instances load three times
  slower. A value that holds NaN as a Python float takes twice as long to store.
- A second `persist` reads the first frame once more. `.values`, `to_dask_array` and `to_bag` of a
  persisted frame wait for it.
- The largest task that fits a cap is about 2 MiB smaller, and tasks with many threads cause more spilling.
- With standbys, each scheduler keeps its rows in memory too: about 74 bytes a task.
- A standby that has been silent for 3.5 s can't take over until its leader has heard it again.
- An exchange waits 20 to 60 s longer for a link that really is slow before its blocks are made again.
- A `--cluster-name` that has been replaced can't be used again on that etcd.
- A sector that is bad for good costs 20 s before its result is made again.
