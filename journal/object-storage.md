# Keeping cores busy on object storage

## The problem

S3 answers after about 40 ms, and gives one connection about 80 MB/s. Dask reads a Parquet file of
50 MiB with three requests in turn, over one connection, so its slot waited 0.7 s for 0.5 s of work.
Reading the code showed more of the kind:

- A CSV block of 64 MB fetched about 200, as each of its three reads refilled a 50 MiB cache.
- Each Zarr chunk cost a HEAD before its GET.
- With `filters`, planning had a task for each footer, with several requests in turn.
- s3fs searched a folder's whole listing for each file. 48,000 files had not been planned after 400 s.
- After a 503, botocore waits for up to a second, and a read is as slow as its slowest range.

## Which client

One object of 48 MiB from SeaweedFS behind a slow proxy, on a busy machine. Milliseconds of the
client's CPU, as the range of up to three runs:

| Client | Import | First request | A small request | In ranges of 2 MiB | Of 4 MiB |
|---|---|---|---|---|---|
| s3fs, a call for each range | 320 to 540 | 140 to 180 | 3.0 to 3.5 | 77 to 90 | 48 to 74 |
| botocore on threads | 250 | 210 | 3.0 | 108 | 63 |
| obstore | 5 | 10 to 32 | 0.65 | 53 to 58 | 50 to 52 |
| Arrow's | 23 | 36 | 1.0 | 67 | 55 |
| Signed once, then urllib3 on threads | 100 to 140 | 5 | 1.3 to 1.5 | 31 to 32 | 24 to 32 |
| **Signed once, then aiohttp** | as s3fs | as s3fs | 1.3 to 1.5 | 39 to 43 | 31 to 34 |
| The same on uvloop | | | 1.1 to 1.4 | 43 to 44 | 32 to 33 |

I expected obstore to win. It does on small requests, but copies large ones more, and has its own
rules for credentials, regions and certificates. Unpickling a task imports s3fs anyway.

I then meant to use threads. But the gate has a worker keep 8 MiB clear for each thread that could
have a core: 96 MiB a process on 16 cores. The event loop that s3fs already has costs nothing there.

So the user's own s3fs client makes an object's first request. Its range is added after signing, and
the other ranges send the same request with another range. No option is translated, and the hooks that
fence second runs and sign objects see these requests like any other. A range that fails goes
through botocore. The template loads botocore's models and the certificates, which took each
process 60 ms.

## Versions

Each answer's ETag is compared with the one that was listed. A file that several tasks share must keep
it. One that a single task reads may have been replaced, as in a job that updates its own files.
Suffix ranges are not used: the listing gives the size.

Two mistakes were found by others' tests: [a whole object's read could fail](bugs/whole-read-of-a-replaced-object.md)
where one GET had been atomic, and [quicker tokens changed sorts](bugs/planning-changes-a-sorts-seed.md).

## Planning

`read_parquet` against a stand-in with 40 ms a request, on one busy core, one run each:

| | Seconds |
|---|---|
| 3,000 files, by Dask | 2.8 |
| 3,000, from one listing | 0.7 |
| 300,000, from one listing, asked for in 32 places | 46.9 |
| And the plan is not hashed again for each expression | 25.2 |
| And botocore does not parse pages, and the collector is paused | **9.3** |
| 200 files with `filters`, by Dask | 19.6 |
| From one listing | 10.3 |
| With 32 footers at once | **1.6** |

Guessing where later pages begin costs a third more pages. Dask's own token takes 0.2 ms a file, so
past 2,000 files it is worked out only if a sort needs it.

### A listing that is whole on any server

At first a part stopped where the next had been told to begin. That [lost files](bugs/listing-leaves-files-out.md),
since servers differ in what `StartAfter` means. Now a guess only supplies a continuation token, and a
part stops at a page that has a key from which another has continued. So every key comes from a chain
of tokens, as in a plain listing, and nothing is assumed of the order.

The listing alone, of 300,000 keys at 40 ms a request, on a busy machine. Three runs each, alternately:

| | One folder | Requests | 300 folders | Requests |
|---|---|---|---|---|
| Stopping at the guess, which is wrong | 2.1 to 2.2 s | 407 to 414 | 1.9 to 2.1 s | 407 to 426 |
| **Stopping where the parts have met** | 2.2 to 2.5 s | 455 to 473 | 2.0 to 2.6 s | 390 to 453 |
| No guesses, one run | 15.1 s | 300 | 15.6 s | 300 |

## Ahead and behind

| Option | Outcome |
|---|---|
| A courier process for each worker | Not built. It would need each job's credentials, and the worker's lease and fences for its commits |
| Fetching as a task of its own | Not built. It doubles the tasks, and copies and checksums the raw bytes |
| A process fetches for its next task | Not built. It is the cheapest in memory, but a process learns of its next task only as it takes the card |
| **[Lending the slot](waiting-for-storage.md), widened** | Built |

- A writer that waited for a slot after its commit could be started again, which fails a job that
  updates its own files. So it leaves only in its task's last step, and needs no slot again.
- With one slot, two readers used to wait together and then compute in turn. Now a reader's return is
  put off while the next one sends its requests.
- A lone slot's first loan may take processes to 70% of memory. At 50%, a worker of one slot and 1.5 GiB made none
  on the lake night. With this and the last change, a quarter of that night on two such workers took
  37.2 s against 44.6, and spilled 2.1 GiB against 1.9. That is one run each, on a busy machine.
  Allowed with four slots in 2 GiB too, it went through ten processes in place of four.
- A wait is looked at after 3 ms, not 10. Sending a request made the first look find the process busy.
  Zarr's codecs then seemed idle, as other threads' time shows only at each tick. So its waits take 5 ms,
  and its writer leaves only once an upload has begun.
- A table's files are mostly alike, so the chunks are asked for with the footer, where the last file had
  them. That saves a round trip for 2% more bytes. After a miss, the next file is not guessed at.

## Results

[The table below](#ten-nights) has ten nights: 1.35 to 12 times as fast as
0.5, which includes other changes of the same time. With a fifth of requests refused, five of them took
0.98 to 1.18 times as long. They were timed before the changes for one slot. The changes were not
timed one by one on a quiet machine.

## What stands in the way

- Four slots in 2 GiB have no room for a fifth process of the lake night's reading, so each such task
  still waits for one round trip and its ranges: about 80 ms, of which 30 are the client's CPU.
- A small file costs about 3 ms in botocore, and every wait needs a process of 38 MiB.
- Over plain HTTP botocore takes a SHA-256 of each upload, as well as a CRC-32.
- The `zarr` night is mostly compression.
- GCS and Azure gain only the lending.

## The rules in detail

### Requests

| Call | On S3 |
|---|---|
| `read_parquet`, in the client | One listing, from up to 32 places at once. Footers for `filters`, row groups or divisions are read 32 at a time |
| `read_parquet`, in a task | The wanted columns of the wanted row groups come in ranges of about 3 MiB. A partition's later files are fetched while the first is decoded |
| `read_csv`, `read_json` and `read_text` with a `blocksize` | A block's bytes come in ranges, once |
| `from_zarr`, `open_zarr` | A chunk takes one request, or ranges if it is over 6 MiB. If the store sends a checksum, only if it is over s3fs's block size |
| Any other read of over 6 MiB by one of Dask's readers | It comes in ranges. A user's own call is left to s3fs |
| `to_parquet`, `to_csv`, `to_json`, `to_orc`, `to_textfiles`, `to_avro` | A file of over 8 MiB goes up in parts of 5 MiB while it is encoded. With `partition_on`, the next file does not wait for it |
| `to_zarr` | A chunk of 10 MiB or more goes up in parts |

All these bytes are in the task's own memory, so they count against [the cap](../docs/reference/memory.md). A writer
holds up to 45 MiB that are not yet sent. Its task ends only once its objects are committed.
An object that goes up in parts has an ETag that is not its MD5.

A process has up to 32 connections, unless you set `max_pool_connections` or `max_concurrency`.

| If an object is replaced | Then |
|---|---|
| After planning, and one task reads all of it, with no planned row groups | The task reads the new one, as on Dask |
| After planning, otherwise | Their tasks raise `s3fs.utils.FileExpired` |
| While a task reads it | The task gets one version whole, or raises that error |

A request that is answered with 429, 500, 502, 503 or 504 is sent again after up to 20 ms. The wait
doubles each time, for 11 attempts and about 10 s in all. s3fs repeats that for `SlowDown`.
If you set `retries` in `config_kwargs`, or a retry mode or count in the environment or a profile,
botocore's rules apply instead.

These take Dask's own path:

- Any other file system: GCS, Azure, Arrow's (`filesystem="arrow"`), a cache, or a subclass of s3fs's.
- `version_aware`, `cache_regions`, and `max_concurrency=1`.
- Reads with `open_file_options` or `read` options, or another engine.
- Writes with `default_block_size`, `fixed_upload_size`, or any of `s3_additional_kwargs` that `uploads.py` does not list.

### Ten nights

`python -m benchmarks.remote_reads slackwater [--busy 0.2]`: a new worker of 4 slots and 2 GiB, and a
stand-in for S3 with 40 ms a request and 80 MB/s a connection, together on five cores of an AMD EPYC.
Seconds, as the median and the worst of three runs.

| Night | Version 0.5 | Now | With a fifth of requests refused |
|---|---|---|---|
| 1,200 small Parquet files | 19.9, 21.8 | 9.5, 9.6 | 10.0, 10.6 |
| 48 large ones | 15.1, 15.7 | 5.7, 6.4 | 6.7, 6.9 |
| 5 columns of 200 | 54.6, 55.6 | 4.8, 5.1 | |
| `filters` over 400 files | 72.7, 73.7 | 6.2, 6.3 | |
| Read and write Parquet | 22.5, 22.7 | 11.3, 11.7 | 13.3, 13.4 |
| `partition_on` | 36.6, 38.4 | 6.3, 6.3 | |
| Large CSV files | 13.1, 13.9 | 4.3, 4.7 | 4.2, 4.3 |
| 800 small ones | 11.7, 13.0 | 6.9, 7.2 | |
| Read and write Zarr, in chunks of 32 MB | 18.4, 18.7 | 13.6, 14.5 | 15.7, 16.4 |
| In chunks of 0.8 MB | 20.6, 21.9 | 10.6, 10.6 | |
