# A dataframe's lookup table

## The problem

A night read 128 Parquet files from S3, merged them with a table of 6 million rows, kept the result,
grouped it and wrote scores. It took 81 s on 16 cores, where one process of Polars takes 11. Two
causes were in the merge. Dask's fusion put the table's read into every task. And pandas hashed all
6 million keys in every task, which took 1.9 s, or 3.5 s with text keys, for a partition whose other
work takes 0.8.

## Making the table once

`compute` never had the fault, since it does not use Dask's fusion. Switching that off for `persist`
would rename expressions, and their names seed the sampling of divisions. So a fused expression keeps
its name, and is replaced by a copy without its one-partition members while the graph is built. The
same trick then gives a merge one more input. Everything that plans from the list of expressions sees
the table and its index as ordinary ones.

## The index

It must be flat arrays, so that it is mapped and spilled like any result. Milliseconds of one core of
a busy machine, for 6 million integer keys and a partition of 1.35 million rows:

| | Build | Look up | |
|---|--:|--:|---|
| pandas' merge | | 1,908 | Builds each time |
| Arrow's `index_in` | | 1,373 | Builds each time, and gives no table back |
| pandas' `Index.get_indexer` | 1,195 | 191 | Its table is private to a process |
| `argsort` and `searchsorted` | 1,347 | 1,175 | 327 if the partition's keys are sorted first |
| Open addressing in NumPy | 562 | 70 | No text: neither NumPy nor Arrow can hash it |
| C: slots of 12 bytes, probed one by one | 230 | 65 | In the night. Misses took 43 ns, in wrong branches |
| **C: buckets of five, a cache line each** | **154** | **32** | Text: 196 and 77 |

NumPy would have done for integers, but its build is on the night's critical path, and text needs C
anyway. The C knows only 64-bit words. Text and several keys are hashed to a word, and each match is
then compared with the table's key, so the answer is exact. If two of the table's own keys share a
hash, there is no index.

**pandas still makes the result.** It is handed the matching rows in place of finding them, so types,
suffixes, indexes and blocks need no second copy of its rules. Calling it on just the matching part
of the table would have needed no private name, but hashes each partition again, at about 300 ms.

**Dask's other large merges** build an index on the spot. For a while every merge in a task did, even
inside `map_partitions`. That [changed a user's own answer](bugs/join-on-a-one-level-multiindex.md), so
those are pandas' alone again. Milliseconds for an inner merge of a million rows:

| The other side | pandas | Now | |
|---|--:|--:|---|
| 25 texts | 111 | 26 | |
| 300,000 pairs of integers | 101 | 47 | |
| 250,000 integers | 94 | 29 | |
| 25 integers, on the left | 27 | 100 | So pandas keeps those with few distinct numbers |
| Evenly spaced integers, in a left merge | 18 | 30 | And these, and two sorted sides |

### What random tests found

- pandas 2.2 disorders an inner merge that drops as many rows as it repeats. Those go back to it.
- I took `map` to be a look-up and a `take`. In pandas 3.1 each type then converts the result in its
  own way. So only the `get_indexer` within it is replaced.
- pandas casts `int64` keys down to a `uint8` index, so 2⁶⁰ + 26 matches 26. Signed keys with
  unsigned ones are left to it, since one machine's answer is the rule.

### What a whole night found

The code that cuts an oversized merge into batches took the side with more rows to be the large one.
That was the table, so it ignored the index and had pandas count the matches in every task. The night
took 30 s, and with text keys it ran out of memory. No test saw it, since every answer was right. It
now asks the index first.

Shuffled merges had a like fault, which only a profile of a selective night showed. Each built an index
of its small side to bound its result, dropped it, and let the merge build another. If that side
repeated keys, pandas then counted the matches, at three times the cost of the merge. One index now does
all three, and that night's merges take 14 to 15 core-seconds, where they took 29.

## Choosing a row's partition

Dask hashes keys with pandas, which makes an object of each distinct text. For 1.35 million rows:

| Milliseconds | Dask | Now | How |
|---|--:|--:|---|
| Integers | 25 | 11 | pandas' own functions, on 32,768 rows at a time, which stay in the cache |
| Text | 526 | 36 | SipHash in C, on Arrow's bytes |

C for integers would save 7 ms more, and be one more copy of pandas' hash. The one for text is checked
against pandas in each process, because a source that pandas hashes must agree with one that we do.

## Where the night's time went next

[Later work](lake-night-cpu.md) has newer figures.

At full size, on 16 cores that the S3 server shares, with four workers of 2 GiB. Reading and writing
S3 were changed meanwhile too. Every answer was checked, and no worker passed its cap.

| Seconds | Release 0.5 | Now | Goal |
|---|--:|--:|--:|
| Integer keys | 81, on an earlier day | 20.6, 21.4 | 14 |
| Text keys | Not measured | 22.2, 23.7 | |
| A table that matches an eighth | 26.0 | 16.0, 17.8 | 6.5 |

The night with integer keys is now bound by its cores: 214 core-seconds and the S3 server's 55 are
16.8 s, and 2.7 s pass before the first partition can start.

| Step | Core-seconds | From, to: seconds after the first task |
|---|--:|---|
| The table and its index | 1 | 0 to 1.0 |
| Reading, filtering, merging and storing | 70 | 1.0 to 11.1 |
| Group-by | 40; 21 in a quieter run | 2.9 to 11.6 |
| Scoring and writing | 63 | 11.7 to 19.6 |
| Workers, imports, client and scheduler | 40 | |

Core-seconds for each file on local disk, by a sampling profile of a warm worker:

| Step | Seconds | What stands in the way |
|---|--:|---|
| Writing Parquet | 0.31 | Arrow's encoder. Other settings would give other files |
| Reading Parquet | 0.25 | Arrow's decoder, and Snappy |
| Group-by | 0.08 to 0.22 | pandas' sums wait for memory, so they vary with the neighbours |
| Merge | 0.07 to 0.11 | Half is the look-up, and half pandas' `take`; both wait for memory |
| Filter and arithmetic | 0.09 | |
| Storing the result | 0.02 to 0.05 | The more if its pages are new |
| The worker and its guard | 0.12 | Mostly spilling |

A table of 2 GB in one partition was merged under caps of 4 GiB, with an index of 1.3 GB.

## Not done

- A table's text key is copied into its index, which makes that stand alone.
- A table of several partitions that Dask broadcasts keeps Dask's task for each pair of partitions.
  One task for all would store less, but would need the whole table to fit.

## The rules in detail

### Which calls have an index

| The call | Has an index if |
|---|---|
| `merge`, `join` | One side has one partition, or is a pandas frame. If Dask broadcasts several partitions, each has its own. Not if both sides are joined by their indexes, or one by a `MultiIndex` |
| `Series.isin` | There are 64 values or more, and none is null |
| `Series.map` | It is given a series or a dict of 64 entries or more, with no null or repeated label |

Keys may be one or several columns of integers, floats, times or text, with nulls and repeats.
pandas itself compares any others, and so hashes the table in every task: a table's categories,
decimals, periods, nullable floats, times in two units, and signed with unsigned integers.

An index takes 21 bytes a key, and a copy of the keys unless they are one column of numbers or
times. Repeated keys add 4 bytes a row and 8 a key. pandas 2.2 also copies the table's other columns
in each task.

Any other inner, left or right merge of 20,000 rows or more in a task, your own calls of pandas
included, builds such an index on the spot, if that is quicker than pandas' own way. Likewise a
group-by of 50,000 rows or more numbers its integer or time keys, and adds up its sums, with quicker
loops. The results have pandas' own bits.
