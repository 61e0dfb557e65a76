# What the lake night's cores do

**The night takes 17 s, against a goal of 14 and a floor of 9.** It reads 128 Parquet files from
SeaweedFS, merges, keeps 10 GiB, groups, fits and writes, on 16 cores that the server shares, with four
workers of 2 GiB. The cores are full for all but the first 2.7 s, so only less work helps.

## Runs

In turn, on a quiet machine, with each task timed. Every row was right, and no worker passed its cap.

| Seconds | Before | After |
|---|--:|--:|
| [Group-by kernels](group-by-kernels.md) alone | 21.1, 18.9, 20.2 | 19.8, 17.7, 19.8 |
| With [fewer imports in each process](imports-ahead.md), on another machine | 23.9, 23.2, 19.9 | 16.6, 17.0, 19.1 |

The same work's CPU time varied by a quarter from run to run, so the second row overstates the gain.

With text keys the night took 22.2 and 23.4 s, on a machine that ran its unchanged writes a quarter slower.
Reading and merging then use 100 core-seconds. The release was not timed with them.

## Beside other engines

`taskset -c 0-15 python -m benchmarks.lake.peers slackwater daft spark --folder DIR`, once each. This is our
own night of that shape, on SeaweedFS with no delay added. Spark 4.3.0 uses the local disk, and it and Daft 0.7.26
read the input twice. Every row was right.

| Seconds | 32 files | 128 | 320 |
|---|--:|--:|--:|
| Slackwater | 7.8 | 17.5 | 42.2 |
| Daft | | 30.8 | |
| Spark | | 44.3 | |

Each further file costs 0.10 s up to 128, and 0.13 beyond, where nearly all rows are spilled. 1,280 files
would not have fitted on the disk.

## The account

Core-seconds of the run of 16.6 s, of the 266 that its cores had.

| | Used | Alone on a core | What stands in the way |
|---|--:|--:|---|
| The S3 server and its proxy | 50 | | 5.3 GiB read and 2.6 written |
| Fetching, decoding, filtering and merging | 53 | 40 | Arrow's decoder is half. The look-up waits for memory |
| Storing those rows | 4 | 3 | New pages |
| Group-by | 9 | 6 | |
| Scoring, encoding and sending | 51 | 38 | Arrow's encoder is three quarters |
| Workers | 17 | | Mostly packing, writing and reading 5.7 GiB of spills |
| Guards | 6 | | Two fifths is listing the sockets of each process |
| Imports, client, scheduler and the table | 12 | | |
| The outside audit of memory | About 10 | | |
| Idle at the start | 35 | | Imports 1.7 s, the table 0.7 and its index 0.5, one after another |
| Idle at the two barriers | About 15 | | |

The second column is a sum of timings of the libraries' calls on one file, with estimates for our own.

## The selective night

It took 12.6 and 13.7 s in two traced runs, against 26 for release 0.5 and a goal of 6.5. It keeps an eighth of the rows, but
reads all of the events and a table eight times as large: 5.9 GiB. The quicker run:

| From, to | Step | Core-seconds in tasks | What stands in the way |
|---|---|--:|---|
| 0 to 1.5 | Imports and planning | | The client's and then the workers' |
| 1.5 to 3.9 | The table and its sieve | 8 | Most slots idle for the last 0.6 s |
| 1.5 to 8.7 | Reading, filtering, sifting and cutting | 62 | About half is fetching and decoding |
| 8.8 to 10.4 | Merging | 14 | The side that is indexed has repeated keys, and rows are looked up twice to bound the result. About 6 could go |
| 10.7 to 12.5 | Scoring and writing | 15 | Arrow's encoder, and requests |

Workers, guards and imports take 25 more, and the S3 server 29. The server and decoding alone are about 60 core-seconds, or 3.8 s of
16 cores. With the imports and the last step that is 7.1 s, before any filter, shuffle or merge. So the goal is out of reach.

## Zarr

Taking the mean from 2.8 GiB on SeaweedFS, rechunking, writing that and reading it back, on three workers of four slots
and 16 cores, took 13.6, 13.4 and 14.0 s. Release 0.5 took 21.4, 19.6 and 19.8, so the gain is 1.46 times, against a goal
of 1.6. In a traced run a third larger, tasks computed for 95 core-seconds, and took 300 s in all: the rest was waiting, for the
storage or for a slot. The server's share of the cores was not measured.

## What failed, or was left

| Idea | Result |
|---|---|
| No dictionary for columns that will overflow it | Encoding fell from 213 to 100 ms a file, or 14 core-seconds, and files by 8%. But they are then not the bytes that one machine writes |
| Other sizes of request, to spare the server | Its CPU for a GiB did not follow ranges of 1 to 12 MiB, or parts of 5 to 64 |
| Reading text as a dictionary, and then expanding it | 21 to 12 ms a column, or 1% of the night. The column's chunks would differ |
| Guards that skip a process whose count of files is unchanged | About 1%. One that swaps a socket for shared memory would be unseen for 0.2 s |
| Reading the first files while the table is made | Up to 0.6 s, by estimate. Dask fuses that read into the merge, so some rows of a folded layer would need other tasks |

All of those together would give about 15 s. The floor has no server, no cap and no new cluster, which
are 120 of the core-seconds above.

## Other nights

Profiles of six other nights over S3 were mostly in pandas, Arrow, zstd or `json`: a join on text, sessions,
distinct counts, a sorted CSV, a rechunk of Zarr, and JSON lines. They showed two faults of ours, beside the imports.

- A shuffled merge [measured itself](lookup-tables.md#what-a-whole-night-found) at more than its own cost.
- A shuffle's source gave NumPy a series. NumPy asks that for attributes, and pandas looks for each in the
  index, so all of an index of text was hashed. That was a ninth of a night with `value_counts`.

Dask's own last step of `value_counts` does the same within pandas, for a seventh of that night. It is left.
