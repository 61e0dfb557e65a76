# Where the night's time goes, on 2,000 workers

**The question.** On one machine the lake night waits for its lookup table and for the bucket. At the
fleet's size the client, the scheduler, a 2,000-way broadcast and a wide shuffle join in. Which of
them sets the night's length? One machine can't run 2,000 real workers with pandas loaded.

**The answer.** The night takes **120 s, against a limit of 15**. Workers compute for a third of that.
For most of the rest they wait: for a broadcast, for the last few machines of each phase, and at three
barriers in a row. So coordination comes before any more work on kernels. [A later run](#the-third-run) took 147 s, and [the latest](#the-fifth-run) 73.

## Method

`python -m benchmarks.lake --machines 250 --workers 8 --slots 1 --cap-mib 1536 --files 48000`, at
`b3334ae7`, once. Each of 250 virtual machines has 8 cores, and one more has the scheduler and script.

- **Size.** That is the fleet's 2,000 workers, but not its 40 TB or its 16 GB caps: no larger machines
  could be had. The night reads 1,852 GiB of Parquet, merges it with a table of 6 million rows, keeps
  4,341 GiB, groups, fits, and writes a score for each row. Every row was right, and the fullest
  worker held 1,517 of its 1,536 MiB.
- **The bucket** is a stand-in on each machine, which takes 40 ms a request and sends 80 MB/s on a
  connection. Its 48,000 names repeat 16 files, and its bytes cross no link. Both flatter the night.
- **The limit.** Each machine first times one file's work on all its cores at once: decoding, the
  filter, a probe of a ready index, the totals, scoring and encoding, with nothing stored or sent.
  That gives 15.2 s. Writing and reading back what passes the caps, at the disks' measured rate,
  takes 2.7 s meanwhile.
- **Shares.** Slots' time is from workers' reports, and cores' and disks' from `/proc`. A task that
  waits for the bucket counts as running. The scheduler also logged those reports and was profiled.
- Machines' speeds differed by a factor of two, and their links are tunnels that use their cores.

## The table

Seconds from the script's first line. Shares run from the 90% of one phase to that of the next.

| Phase | Half, 90%, last | Slots | Workers' cores busy | Disks busy | MB/s a machine sends | Scheduler busy |
|---|---|---|---|---|---|---|
| List, plan, import | First task at 4.8 | No task | 44% | 6% | 0 | 18% |
| Read, merge, keep | 46.6, 54.1, 63.1 | 61% run, 25% wait for copies, 14% have no task | 43% | 10% | 19 | 77% |
| Group and fit | 70.9, 71.6, 85.1 | 2% run, 21% wait for copies, 77% have no task | 13% | 1% | 5 | 41% |
| Score and write | 106.8, 112.8, 120.3 | 64% run, 3% wait for copies, 33% have no task | 32% | 8% | 7 | 51% |

The first phase's last time is that of its last partial total. Sixteen tasks ran again later, between
86 and 102 s, though no worker was lost. That cause was not traced.

| Seconds | What the fleet does | Why |
|---|---|---|
| 0 to 6 | Waits | The listing, and then one worker reads and indexes the table |
| 6 to 14 | Waits for copies | The table and its index go to 2,000 workers. The tables of 256 came in 2 s |
| 14 to 28 | Computes: machines are 93% busy | |
| 28 to 47 | Falls to half busy | The scheduler is 88 to 98% busy, and regroupings hold slots while they gather |
| 47 to 65 | **Tail:** median machine 12 to 22% busy | More work, not slower cores: the last tenth used 8% more CPU and had 26 slot-seconds more of tasks, at 1.02 times the usual speed. Totals follow their kept parts, and are seldom stolen |
| 65 to 72 | Waits for copies | Each of 4,000 outputs opens links to 64 holders: 1.7 s of waiting for 0.2 of work |
| 72 to 85 | **Eight tasks run** | Each fetches 500 inputs of 3 KB, eight links at a time: 3 to 12 s |
| 86 to 102 | Computes: 95% busy | |
| 102 to 120 | **Tail** | Scores follow their parts too. The last tenth had 48 slot-seconds more, and their hosts stole 9% of their cores against 3%. The very last lost 27% |

Workers used 78,500 core-seconds, which is 2.6 times the limit's. They spilled 3,482 GiB, where only
1,341 pass the caps: two tasks' working memory and the libraries take two thirds of so small a cap.

## Other sizes, and earlier builds

Each is one run, with 24 files a worker.

| Workers and cores | Build | Seconds | Limit | What was worst |
|---|---|---|---|---|
| 48 | `aea68c7c`, which is as fast as 0.5 | 141 | 20.1 | Each task read and hashed the table |
| 2,000 | The same | **No task in 400** | 16.0 | `read_parquet` had not returned |
| 256 | `ef9ed812`: one index, ranged reads, folded layers | 61 | 15.3 | Slots waited for their uploads |
| 2,000 on 320 cores, files of 20,000 rows | `ba303bbc` | 132 | 7.5 | `to_delayed` cost the client 35 s |

On one machine, a night of this shape with 128 files in SeaweedFS took **21.8, 19.6 and 22.8 s** at
`d8b2dc0c`, on 16 cores with four workers of 2 GiB. In turn with those, 0.5 took 118, 114 and 92, on a host that
was short of cores: on a quiet one it has taken 81. The limit there is 9. Workers use 184 to 234
core-seconds and the S3 server 55 on the same cores, so that night is now bound by CPU.

Dask asks for each file's checksum, and s3fs answers each by scanning its cached listing. That took
2.3 s for 2,000 objects and 15.7 for 8,000. No earlier run had listed a real bucket at width.

**A mistake.** The first full run was rehearsed only on 48 workers, with 1,152 files. A run of the
client alone at full width would have shown the scan in a minute, on one core.

## What stands in the way

In order of seconds: the two tails (36), the gathers of many small pieces (20), the scheduler's one core
while 2,000 workers report (about 10), and the broadcast (8). With all of those gone the night would take
about 45 s, which is the workers' own 39 and the start. Twice the limit needs less CPU for each file too.

The first tail turned out to be [reads that nobody stole](tails.md). Tiny fetches [now open more links](many-small-inputs.md). That has not been timed on the fleet.

## The second run

**The question.** Idle workers now [steal reads and level by machine](tails.md), tiny fetches open more links, and a file
[costs less CPU](lake-night-cpu.md). The first tail showed only at full width, in no simulation and not on 256 workers. Is it gone, and
what sets the night's length now?

**It gave no table.** At `39d47152`, on as many machines, the night had not ended when their time ran out, at least 110 s after it began.
The benchmark writes its record only at the end, and its `--limit` was longer than the time that was left. That was our mistake.
The scheduler's log has 47 pauses, where the first run had none: 27 for slow disks, and 20 for full ones, on three machines.

**The next question.** Was that the build, or that day's disks? Both builds run in turn on twelve machines.

One run each, today's first, with 96 workers on 96 cores and 2,304 files. Every row was right, and neither had a pause.

| Build | Seconds | Limit | Read, merge, keep | Group and fit | Score and write |
|---|---|---|---|---|---|
| `39d47152` | **67.4** | 20.1 | 34.1, 35.1, 35.9 | 40.4, 40.9, 40.9 | 65.4, 67.3, 67.4 |
| `ee134118` | 77.2 | 15.8 | 37.0, 38.2, 39.1 | 45.4, 45.6, 45.6 | 73.2, 77.1, 77.2 |

The phases have the times of half the machines, 90% and the last. The same work on the same machines gave both limits, so that figure is
good only to a quarter. Up to the 90%, today's build spent its time thus:

| Phase | Slots | Workers' cores busy | Disks busy | MB/s a machine sends | Scheduler busy |
|---|---|---|---|---|---|
| Read, merge, keep | All run, and some are lent. 10% wait for copies | 75% | 27% | 11 | 31% |
| Group and fit | 7% run, 35% wait for copies, 58% have no task | 22% | 2% | 81 | 17% |
| Score and write | All run, and some are lent | 64% | 15% | 19 | 24% |

The last tenth's cores were 7 to 13% slower. In scoring they had 11 slot-seconds more to do, against 57 before. So at this size the tails
are small, and what stands in the way is CPU for each file.

**So the build is faster at 96 workers, and the run on 2,000 is unexplained.** Slow hosts would explain its slow disks. A full disk takes
about twice a machine's share of the parts, which the new stealing could bring about only at width. That is a guess. The next run of that size
must come first in its budget, with a `--limit` that ends it in time.

## Disks that fill

**The question.** Does the night end when some machines' disks fill, and what makes them fill? Fourteen machines can show the first.

It does. At `5f49bce7`, 112 workers took 54.9 s, against a limit of 10.7. With 8 GiB left on three of the disks, where each needs 14, they took 71.8 s,
with 89 pauses. Every row was right. No disk filled by itself, and 504 workers with 30,000 small files showed nothing amiss either.

## The third run

**The question.** So is today's build slower than the first at 2,000 workers? Only there is the scheduler nearly always busy, and the table copied 2,000 times.

**It took 147 s, against a limit of 17.** That is one run at `5f49bce7`, by the first run's method. Every row was right, no worker was lost, no disk filled,
and the fullest worker held 1,516 of its 1,536 MiB. So the second run was probably just cut off. This one reached the group-by's end sooner than the first,
and then lost 30 s to a few machines.

| Phase | Half, 90%, last | Slots | Workers' cores busy | Disks busy | MB/s a machine sends | Scheduler busy |
|---|---|---|---|---|---|---|
| List, plan, import | First task at 4.0 | No task | 61% | 10% | 0 | 24% |
| Read, merge, keep | 47.7, 50.8, 55.7 | 80% run, 29% wait for copies; some are lent | 51% | 18% | 17 | 84% |
| Group and fit | 67.9, 68.6, 89.8 | 2% run, 33% wait for copies, 65% have no task | 18% | 2% | 10 | 51% |
| Score and write | 119.3, 128.9, 147.1 | 44% run, 2% wait for copies, 54% have no task | 24% | 6% | 7 | 57% |

The last row's shares run from 69 to 136 s, so they include the idle 21 s below.

| Seconds | First run | What the fleet does | Why |
|---|---|---|---|
| 0 to 16 | 0 to 14 | Waits for the table | As before |
| 16 to 56 | 14 to 65 | Reads | The first tail is gone. From 25 s the scheduler is over 90% busy |
| 56 to 69 | 65 to 72 | Shuffles the totals | 256,000 new links, with cores a quarter busy |
| 69 to 90 | 72 to 85 | **Eight tasks run** | Each opens about 450 links. Seven waited 3 to 8.5 s, and one 14 |
| 91 to 119 | 86 to 107 | Scores, until half the machines are done | Hosts stole a tenth of the cores |
| 119 to 147 | 107 to 120 | **Tail** | Five of the last 14 machines lost 24 to 40% of their cores, and their tasks took twice as long. Each sent away 1.2 to 1.9 GB, or 13 to 20 of its 192 parts |

**A link's handshake costs 8 ms of CPU** on a machine with the fleet's image. Its OpenSSL is configured to prefer the curve P-384, for which version 3.0 has no fast code.
The two ends took 4.0 and 3.5 ms. With X25519, which is OpenSSL's own first choice, they took 0.5 and 0.25. That would be 2 s of each of the eight tasks, and
about 2,000 core-seconds of the shuffle. We did not name a curve in the code. It would override the choice of whoever set up the machine, and on OpenSSL 3.5 it would switch off
the post-quantum exchange. Fewer links would serve everyone: one to each machine needs an eighth of these.

**A tenth of the scheduler's time** in the reading phase went on walking the lookup table's 48,000 users, once a cycle for each slow worker. That is fixed, and was not timed again.

### What stands in the way now

| Seconds above the limit | Cause | What would remove it |
|---|---|---|
| 40 | CPU for each file: 0.44 core-seconds alone, and about 1.3 through Dask, pandas, S3 and a spill. 112 workers take 55 s for as many files each | No kept copy to spill, and fewer frames between steps |
| 30 | Links between all workers, for few bytes | One link to each machine |
| 28 | Machines that slow down after they have their parts. Their links carry a tenth of what their cores work through | Reading their files again elsewhere, which runs a finished task twice with no fault |
| 12 | The table's broadcast | Reading files meanwhile |
| About 20 | The scheduler's one core | Fewer than seven tasks for each file |

The last figure is what the others leave. Each size has been run once, on hosts with other tenants, so the 27 s between the first and third runs may be the day's.

## Twenty machines, before and after the work on waiting

**The question.** What does each change to the gathers, the tails, the broadcast and the verdict on sick machines gain, where links and
disks are real and machines differ? One machine shows neither a link's limit nor a slow neighbour. Twenty machines of eight workers is the
smallest fleet on which shuffles go by machine and the goals for sick machines were set. The old build runs in turn with the new.

Each row is one set of machines, and each figure one run. Every row of every answer was right.

| Build | The lake night, 168 workers | `ffbfe4f5` there | Two shuffles, 160 workers | `ffbfe4f5` there |
|---|---|---|---|---|
| `5f49bce7` | 61.8 | 92.4, 65.5 | | 66.2, 68.0 |
| `4c8839cd` | 53.5 | 52.1 | 62.9 | 57.8 |
| `dbe87ec0`, and `7a281b4b` for the lake | 56.7 | 57.6 | 49.1 | 66.5 |
| `59b0eff5` | | | 59.4 | |
| `59b0eff5` | | | 51.9 | `5f49bce7`: 58.9 |

**At this size the lake night has gained nothing that one run can show.** It is bound by CPU for each file, and [that](warm-heaps.md) fell by
little. The 92.4 was a real tail: one host took half of a machine's cores during scoring, and copying its parts away was slower than waiting.
In the second row, 2.5 s were a client that read all of pandas as its own modules, and a healthy machine was called sick. Both are fixed.
[The manual](../docs/real-machines.md#sick-machines) has the runs with faults. Their first tries took 125 s for the slow link, and 161 for the bucket.

With two machines cut off for 40 s, the last set took 58.4 s, and 62.8 at `5f49bce7`. The set before it took 84.3, and made three times as
many results again. We did not trace why.

The slowest 1% of small jobs beside the shuffles took 0.30 to 0.91 s with no fault. They took 0.28 to 0.55 at `ffbfe4f5`, and 0.59 at
`5f49bce7`, which once took 0.2. Each run has about 200 such jobs, so that is the second or third slowest. It was not traced.

**On one machine the lake night gained nothing either.** With 128 files in SeaweedFS, on 16 cores, `59b0eff5` took 20.8, 19.3 and 18.7 s. In turn
with those, `5f49bce7` took 17.1, 17.7 and 20.0. The 20.8 waited 17 s for its host's cores, and no other run over 2.5. The warm-ups took 17.6 and
17.8. Both builds use 160 to 190 core-seconds, so a cost of up to a tenth can't be ruled out.

## The fourth run

**The question.** Twenty machines show no tail, no wide gather and no busy scheduler, so they can't show whether those are gone. What sets the
night's length on 2,000 workers now?

**The scheduler does: 126.9 s at `11806d5e`, against a limit of 16.4.** Its host took 3.6 of its machine's 8 cores throughout, so the 75% that it
showed was all that it could get. It needed about 80 core-seconds. Workers then waited 0.5 to 2.5 s for each next task, and their cores were 35 to
50% busy from 20 s on. One machine's disk hung at 60 s. The table went with it, and was made again 17 s late, which held up the spare runs.

| Phase | Half, 90%, last | Slots | Workers' cores busy | Disks busy | MB/s a machine sends | Scheduler busy |
|---|---|---|---|---|---|---|
| List, plan, import | First task at 6.2 | No task | 49% | 6% | 0 | 26% |
| Read, merge, keep | 54.9, 68.1, 69.0 | 43% run, 15% wait for copies, 42% have no task | 37% | 14% | 17 | 68% |
| Group and fit | 78.8, 80.0, 82.1 | 2% run, 34% wait for copies, 63% have no task | 19% | 3% | 6 | 57% |
| Score and write | 120.9, 124.1, 127.0 | 69% run, 2% wait for copies, 29% have no task | 32% | 8% | 12 | 70% |

We first read the 75% as a scheduler with time to spare, and blamed the limit on workers that are served in one turn. Lifting that gained
nothing on stand-ins. [Deeper windows](windows-and-a-late-scheduler.md) and [resting surveys](routine-reports.md) did.

## The fifth run

**The question.** With those, and a scheduler that has its core, what is left?

**It took 73.0 s at `c2faaca1`, against a limit of 16.3.** That is one run, on 1,984 workers, since two machines could not be set up. Every row was
right, no worker was lost or suspended, and the fullest held 1,512 of its 1,536 MiB. The longest stall was 0.3 s.

**The scheduler had the fastest of eight machines,** by a loop of 3 s, which ran 1.5 times as fast there as on their median. No earlier run
chose. The old build did not run on these machines either. So the gain from 120 to 147 s is partly that machine's, and we can't say how much.

| Phase | Half, 90%, last | Slots | Workers' cores busy | Disks busy | MB/s a machine sends | Scheduler busy |
|---|---|---|---|---|---|---|
| List, plan, import | First task at 2.8 | No task | 80% | 11% | 0 | 26% |
| Read, merge, keep | 33.5, 34.7, 40.1 | All run, and some are lent. 16% wait for copies | 68% | 21% | 22 | 72% |
| Group and fit | 48.6, 49.2, 50.6 | 3% run, 36% wait for copies, 61% have no task | 20% | 2% | 22 | 41% |
| Score and write | 71.8, 72.4, 73.1 | All run, and some are lent | 58% | 16% | 8 | 70% |

| Seconds | Third run | What the fleet does | Why |
|---|---|---|---|
| 0 to 4 | 0 to 16, with the next | Waits | The listing, and one worker reads and indexes the table |
| 4 to 8 | | Waits for the table | Nine in ten have it at 7.7 s, and the last at 12.4 |
| 8 to 35 | 16 to 51 | Reads. Machines are 3 to 9% idle until 32 s | |
| 35 to 44 | 51 to 56 | **Tail:** the last reads, their totals, and the last regroupings | The last tenth's cores were 8% slower, and they waited 4.6 slot-seconds more for copies. Regroupings held slots for 7,954 s, to work for 658 |
| 44 to 49 | 56 to 69 | Shuffles the totals | 6,238 slot-seconds of waiting, for 432 of work |
| 49 to 52 | 69 to 91 | Eight tasks run, and the client submits the scores | |
| 52 to 72 | 91 to 129 | Scores. Machines are 2 to 6% idle until 68 s | 2,081 tasks ran again, as [spare runs](spare-runs.md) or for them |
| 72 to 73 | 129 to 147 | The second tail | |

From 90% to the last machine, the two tails are 5.4 and 0.7 s.

### What stands in the way now

| Seconds above the limit | Cause | The measurement |
|---|---|---|
| 31 | CPU for each file | Reading and scoring take 47 s with cores nearly full. 168 workers take as long for as many files each. The stand-in bucket and the audit of memory use about an eighth of those cores |
| 17 | The group-by's four barriers, each with its tail and round trips to the scheduler | From 36 to 52 s, cores are 46 to 82% idle |
| 8 | The start: listing, one read, one broadcast | Reading files meanwhile needs the fused chain cut, which is a rewrite of the graph |

So 50 s can't be had from coordination alone: with no waiting at all, the night would take about 50. The scheduler is next, at 70 to 85% of a
fast core while the fleet computes.
