# What a worker spends on a file, beyond the libraries

**The question.** A file of the lake night needs 0.47 core-seconds of pandas and Arrow, but four workers of
one slot and 1,536 MiB spent 1.1 on it, and their cores were often idle. Where does the rest go?

Figures are from `benchmarks.lake` with 96 files on four cores of a crowded virtual machine, with `perf`
on those cores and a log of each worker's decisions. Every run wrote the same bytes.

## The account

Core-seconds, of a run of 31.8 s before these changes:

| | | |
|---|--:|---|
| Native libraries, with hashes and copies | 58 | 46 are the limit's. The rest is mostly pandas' copies between Dask's steps, and botocore's |
| Zeroing new pages | 18 | Half for heaps, and half for the arena |
| Python | 18 | 6 are imports, 4 S3's client and 2.4 the workers |
| The kernel otherwise | 15 | 3.5 are the stand-in bucket's |
| Idle | 13 | Half of it in the writing phase |
| Guards, and the gate's looks at its own maps | 4.6 | |

A page that was freed a moment ago costs 0.14 s a GiB to use again. One that has lain free for 2 s costs
1.7 to 2.2, as the host has then taken it back. So filling four caps once costs about 10 core-seconds, and
memory that passes between a heap and the arena often pays that price again.

## What was changed

| Cause | Change | By itself |
|---|---|---|
| Once a writer had sent a part, it counted as a task that must not lose its slot, though it needs none again | It says that it leaves for good, and lends | Idle while writing: 6.4 to 8.3 core-seconds became 2.1 to 3.3 |
| To find a few MiB, a worker had a process give back all of its freed heap: 17 GiB a night | Results that are on disk already leave first, while tasks keep filling a heap | 14.5 GiB |
| | Only as much goes as is needed, from the heap's end | 13.3 GiB. With the last, 7.2 to 9.0 |
| | Only the largest heap goes, if that is enough | With four slots: 6.9 and 7.7 GiB became 5.6 and 6.7 |
| A borrower's process ended after 2 s of rest, and was soon started again. A third reader was let in as if heaps took no room | It stays for 10 s while slots are lent, and a reused heap counts against further loans | 23 to 31 processes ended, and now 9, of which 8 at the start |
| [The heap had no huge pages](bugs/heap-gets-no-huge-pages.md) | | With four slots: 12.3 and 13.4 s became 11.8 and 12.4 |

All together, in turn with the build before:

| | Before | After |
|---|---|---|
| Seconds | 30.8, 31.3, 37.3 | 27.2, 29.9, 32.0 |
| Tasks' core-seconds in the kernel | 24.8, 23.1, 28.7 | 17.0, 20.7, 21.1 |
| Idle core-seconds | 14.9, 14.4, 15.8 | 10.8, 8.8, 11.4 |

**It costs** up to 1 GiB more read back, of 8, and an idle process for 8 s longer. `sessions`, `join` and
`nightly`, sized to spill, took the same time within their spread.

At a cap of 640 MiB that process takes room from a shuffle's blocks: idle workers of a fleet held 22 MiB more, and
shuffles on 4 and 16 workers spilled 1% and 4% more. So only one that holds under a 24th of memory stays longer, which was
not timed on a fleet. Free heap causes no write, since it goes before any result that is not on disk.

**On 168 workers it gained less.** In one run each, without the huge pages and with other changes, reading took 25.7 s
against 25.9, and scoring 18.6 against 19.7. Cores were 97% busy but for each phase's first and last seconds. The bucket
and the benchmark's own audit of memory, which took a tenth of the one machine that was profiled, had filled most gaps already.

## What was left

| Idea | Why not |
|---|---|
| Make the arena's pages while a worker waits for its first task | It would hide 2.5 s. But nothing is known of the job's size yet, so a small job would fill every cap |
| Trim any free block, not only the heap's end | glibc trims all or nothing. The end was 40 to 70% of what was free, and is the last to be reused |
| Count reused heaps towards `spill_at` | Not tried. Four heaps at their largest leave no room for a part that its total is about to read |
| One process, which fetches for its next task | It would spare a heap of 300 MiB. A process [learns of that task too late](object-storage.md#ahead-and-behind) |
| Guards that pass over sockets | 1.2% of all CPU, for a weaker cap |
| Receive straight into a file's buffer | Under 2%, for a client of our own in place of aiohttp's |
| Spill less | The table, the libraries and two heaps take 1,150 MiB of 1,536. Writing and reading 7.5 GiB cost the workers about 3 core-seconds |

**A wrong guess** was that zeroing showed churn alone, and so could nearly all go. What remains is about one filling of each cap.
