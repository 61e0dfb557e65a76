# Sending data from the client

`scatter` of 1,000 values of 200 KB took five times as long as in dask.distributed, half in the
upload and half in making copies. Each value was a `Submit`, a `Put` with its own round trip, a
file sync and a folder sync, and two reads back from the disk. No copy began until all were written.

The promise had to stay: on the scheduler's disk and on two workers when `scatter` returns.

## Writing 1,000 files of 200 KB

Single runs, on ext4 in a virtual machine whose disk was shared, so the first row is likely inflated.

| Way | Seconds |
|---|---|
| Sync each, 1 thread | 10.6 |
| Sync each, 8 threads (as before) | 1.21 |
| Sync each, 32 threads | 0.51 |
| Write 20, then sync them, 4 threads | 0.34 |
| The same, starting each write at once with `POSIX_FADV_DONTNEED` | 0.18 |
| One packed file, synced every 8 MB | 0.25 |

A packed file would need a new stored format and compaction, and was no faster. So a literal is
still one file, and files are written in groups.

## What changed

- A list is compiled into batches of 4 MiB. Each is sent when its own uploads are done, and the
  window of unacknowledged bytes slides instead of emptying.
- A link sends up to 2 MiB of `Put`s before it reads their answers. The messages are unchanged. The
  scheduler bounds each link, not all together: a shared bound would stop it reading on a slow
  disk, which a client takes for a stall and answers by sending everything again.
- The latest 24 MiB written stay in memory for a second, as workers ask for them at once.
- The client asks for each batch's copies right behind it, and ignores the answer. It asks again
  for all of them after the acknowledgement, because a scheduler that restarts between the two may
  have forgotten the first order. The second takes under 1 ms for one value.
- A question from a client flushes the journal without the usual 5 ms of gathering, and an order
  is taken on as soon as the last copy under way lands, not at the next tick.

## Results

16 nodes of 256 MiB on one busy machine; three rounds, in turn. Dask makes one copy, in memory.

| | Before | After | dask.distributed |
|---|---|---|---|
| One value of 200 KB, median of 40 | 25-26 ms | 6.9, 8.7 and 37 ms | 4.2-6.5 ms |
| 1,000 values of 200 KB | 3.9-5.9 s | 1.1-1.8 s | 0.33-0.79 s |
| 5,000 values of 800 bytes | 1.03-1.07 s | 0.60-0.68 s | 0.56-0.96 s |
| Sum of `from_array`, 512 MB in chunks of 2 MB | 1.6-2.5 s | 0.9-1.0 s | not run |
| The same in chunks of 8 MB | 1.4-2.3 s | 1.0-2.1 s | not run |

A fourth run afterwards gave 11 ms and 1.4-1.9 s for the first two rows.

The sums are from two other rounds, and leave out `from_array` itself, which copies and hashes the
array in Dask (0.1-1.9 s).

Literals above 2 MiB gained little. They are still written and read back, and the scheduler spends
about 2 s of processor time on 512 MB. Sending them straight to workers as well would avoid the
read, but doubles what the client sends, and was not tried.
