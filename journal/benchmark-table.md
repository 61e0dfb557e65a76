# One table of benchmarks, and version 0.3 beside 0.2

The page of benchmarks had rows from five commits. Four of the jobs on real machines, and most of
those that Dask wins, had no script in the project, so no reader could repeat them. They are now
workloads of `benchmarks.compare`, and `python -m benchmarks.table` makes the page's table.

## Version 0.3 beside 0.2

Commits `6757c70` and `72d2717` ran in turn on one idle machine of 32 cores, with the same workloads,
audit and seed. Every run is given, in order, in seconds unless a row says otherwise. Every answer
was right, and no node passed its cap.

| Row | 0.3 | 0.2 | Speed-up of the median | GiB sent, 0.3 and 0.2 | GiB written |
|---|---|---|---|---|---|
| `nightly` | 11.5, 12.8 | 21.5, 14.6, 15.1 | 1.24 | 5.1, 4.8 | 12.4, 12.7 |
| `nightly-4` | 9.1, 8.7, 10.0 | 17.7, 17.6, 17.1 | 1.94 | 0.7, 0.7 | 6.3, 10.3 |
| `sessions` | 46.3, 28.7, 30.7 | 57.5, 65.7, 57.0 | 1.87 | 10.3, 19.5 | 28.4, 40.8 |
| `anomalies` | 69.6, 67.7, 68.6 | 132.1, 125.9, 142.1 | 1.92 | 32.4, 90.2 | 20.3, 93.8 |
| `tpch` | 24.2, 24.7, 25.4 | 30.8, 25.6, 26.9 | 1.09 | 8.8, 12.8 | 0, 0 |
| `small-sort` | 0.47, 0.39, 0.39 | 0.37, 0.31, 0.29 | **0.78** | | |
| `small-join` | 0.36, 0.28, 0.36 | 0.24, 0.29, 0.25 | **0.70** | | |
| `latency`, ms | 1.85, 1.91, 1.78 | 1.55, 1.69, 1.73 | **0.91** | | |
| `tiny-tasks` | 4.13, 4.39, 4.02 | 3.80, 3.90, 3.91 | **0.94** | | |

- The aims were 2 for `sessions` and 2.5 for `anomalies`, 9 and 7.5 s for the nightly rows, and no
  loss on TPC-H or on 10 partitions. Only TPC-H's was reached. The shuffles of 10 partitions lose
  about 0.1 s, and the cause was not looked for.
- The host was busy during the first `sessions` of 0.3: in that round the machine's cores waited
  66 s for it, against 10 to 19 in the others.
- One `nightly` of 0.3 never started. The harness had chosen the scheduler's port from those that
  the kernel hands out, and another socket took it. It now chooses one below them.

## Choices

- **A floor is measured, by running the job's functions with no cluster.** The time that slots spend
  in tasks was at hand, but it grows with the system's own overheads, so a worse system would get a
  higher floor. A sample of parts runs on all cores at once, as they share caches and memory.
- **TPC-H has scale 10 and caps of 4 GiB.** At scale 20 and 2 GiB, Dask
  [lost its workers or gave no answer](earlier-figures.md) in seven queries, and a total could not be compared.
- **Frisky is given each graph through `client.get`**, as the others are. As Dask's default scheduler
  it was no faster on a small join: 6.2 to 7.7 s, against 6.6 to 7.1 after a first run of 11.3. And
  there `persist()` brought the results back to the client.
- **A reference is kept in a file**, named by the job, its size, its seed and its source. That of a
  nightly graph of 336 GiB took 28 minutes on four busy cores.
