# Saving results in rounds

## The problem

A marked result of 1 to 256 KiB is [saved before its future finishes](finished-work.md). 3,000 tiny
tasks that append to a log and return 20 KB took 7.8 to 11.5 s, where 0.4 took 1.2 to 1.9 s.

The scheduler used 4.4 s of user and 5.0 s of system CPU for them. Saving had been built for a few
large results, eight at a time. Each took a new connection with its handshake, three trips to a
thread, and a sync of the folder. Nothing waited for a tick.

## Options

| Option | Outcome |
|---|---|
| More at once, each as before | Not built. The scheduler was short of CPU, and not of turns |
| Share syncs | 1,024 files of 20 KB took 0.48 s singly on 8 threads, 0.15 s in groups of 32 on 3, and 0.11 s with no sync at all. `Uploads` already writes such groups, so saves use it |
| Keep connections open | Not built. A full listener closes idle ones, and a save has only two tries |
| One request for all that wait at a holder | Chosen. What falls due while one round is stored goes in the next, so no timer is needed |
| Put such results in the journal, or many in one file | Not built. Standbys, backups and repairs all know a literal by its file |

The bound is now 8 MiB of buffers, which is 256 small results or 8 large ones.

A result whose save fails twice is reported finished without it, so sharing a connection must not share
failures. A broken one gives up only the result that was being read, and a refused one 8, as
many as could fail together before. The rest begin again, as do those whose copies moved while they waited.

## What it costs

Seconds, on two workers and four cores of a heavily loaded machine; three alternating runs.

| 3,000 tasks that return 20 KB | 0.4 | Now |
|---|---|---|
| That append to a log | 1.87, 1.24, 1.72 | 2.68, 3.18, 2.56 |
| The scheduler's CPU for those | 1.04, 0.53, 0.94 | 3.18, 4.04, 3.06 |
| That append, timed again after the fixes below | 1.33, 1.35, 1.41 | 2.04, 2.10, 2.96 |
| That don't | 1.57, 1.37, 1.63 | 1.45, 1.44, 1.24 |

So they still take 1.4 to 2.6 times as long. Most of the extra CPU is the system's, and each result is still a synced file.

## Found by killing a worker among those tasks

- Only about 2,700 of 3,000 results had a file. One that was lost before its save was not saved after
  its second run either, as its task was already marked. Now it is.
- In one kill, 8 tasks ran again after their futures had finished. Their saves were refused
  before the scheduler knew that the holder had died. So a save gets a second try, after half a second.
  There is no third, or a failing disk would keep every such future pending.
- With unseeded results, `gather` raised `ResultDiverged`, though no program had seen them finish. The
  hold of a waiting save was taken for a second user's, so the client was never asked. Now it is not counted.

Saves still fall behind such short tasks. A kill repeated 76 to 1,196 of them, depending on the
machine's load. Since the second try, none of those had been reported finished.

## A wrong guess

`to_parquet` of 1,000 tiny files [had slowed too](writers.md#cost), but it saves nothing this way,
even with `write_metadata_file`. Nor did it come out slower in these runs, which were far noisier:

| Made by | 0.4 | Now |
|---|---|---|
| `from_pandas` | 6.33, 4.69, 5.77 | 6.03, 5.23, 4.85 |
| `from_map` | 6.71, 6.40, 8.95 | 5.55, 5.02, 5.68 |

## Packs

Once tasks had become cheaper, the synced file for each result was all of a gap of 2.4 times to 0.4.

| Where many values go | Outcome |
|---|---|
| Rows of the journal | Not built. Each byte would be written twice, ahead of acknowledgements |
| One file, with a hard link for each key | Not built. It keeps a system call for each value, and a backup that does not keep links would be up to 128 times as large |
| A header before each value | Not built. A start would read the whole folder |
| **One file, whose first page is a table** | Built, for values of up to 512 KiB that are stored together |

Nothing is appended to a pack, or compacted. Each value begins on a page, so a hole gives its space
back. Each row has its own checksum, so a damaged byte costs one value, but a lost first page costs all 128.
A deletion is not synced, so a crash can bring a row back beside a later value of that key. The order
of files settles that. A value that is being read is punched only afterwards. Standbys store runs of values in the same way.

Those 3,000 tasks then took 1.44 s, and 0.4 took 1.43. With one writer in place of three, packs are
larger: 0.97 and 1.11 s against 1.18 and 1.21, in later runs. Without the log they take 0.5 s.

We expected packs to mend `scatter` of 1,000 values of 200 KB too, but it went only from 1.4 s to 1.2, and
some runs took 5 to 7 s. When copies fell behind, every batch's order looked at all its copies in each turn
of the loop, which also dropped each value's pages itself. With both mended and one writer, ten runs
took 0.66 to 1.22 s. Dask takes 0.52: it moves each byte once and not three times, and writes none.
