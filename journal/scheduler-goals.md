# The scheduler's goals, and what limits each

This goes on from [lingering-reports.md](lingering-reports.md). The target is 2,000 stand-in workers of 8
slots and 600 users: `scheduler_alone.py --slots 8 --users 600 --tasks 30000000 --pace-ms 120 --all-first`.
Its figures are single runs on 32 quiet cores, with a Python built without optimisation. The last two
had timers around each turn, each commit and each leg of a small job.

| | Before | Deleting 8,000 at once | Now, with 2,000 | Goal |
|---|---|---|---|---|
| Bytes a task | 195 | 197 | 197, or 5.5 GiB | 200: met |
| Scheduled tasks a second | 34,400 | 37,700 | 39,500 | 50,000 |
| µs a task, in all threads | 20 | 19 | 18 | 7 |
| Small jobs' median, in seconds | 0.59 | 0.31 | 0.31 | |
| Their 99th percentile | 2.5 | 0.70 | 0.53 | 0.5 |
| Longest wait of a report, in seconds | 1.4 | 0.79 | 0.49 | 0.1 |
| Longest turn | | 0.15 | 0.15 | 0.1 |

The benchmark changed in one way. The small jobs' client also asked for `status` every 20 s, and then had to
rest for a second, as any client does after a dear question. Another client asks now, which is a part of
the gain at the 99th percentile.

"Locally" below means 1,000 workers and 150 users on four cores of a loaded machine, where runs differ
by a fifth. No change was timed by itself at full size.

## Small jobs

| Leg, in ms | Median | 99th | What limits it |
|---|---|---|---|
| Until the scheduler has read it | 25 | 96 | Two or three turns |
| Until it is at a worker | 12 | about 60 | One more |
| For a slot | 0 | 1 | It was up to 470 |
| Running for 120, and the report | 152 | 242 | The trunk's buffer |
| Until that is on disk | 104 | 268 | Two commits of about 1,000 rows each |

- **Express workers.** No estimate can say which slot will be free first while reports linger. So while
  small jobs come to a busy cluster, up to one slot in 128, and 32 at most, take no work from lanes. Their
  reports also pass the queue in a link process. Locally the median went from 0.39 s to 0.24, and the 90th
  percentile from 0.70 to 0.35. The first job after 30 quiet seconds gains nothing, and nor do tasks beyond
  those slots. None is kept while the ready tasks would fill all slots one to four times: 128 tasks of 3 s
  on 128 slots took 6 s beside another client's small jobs. The figures here are from before that rule.
- **Windows are sent evenly.** A turn with nothing to read sent 4,000 tasks, behind which a small job's
  waited for up to 280 ms. The old limit of 16 workers while behind still sent as many tasks as were read,
  since windows had grown. Turns now count tasks, and that leg's 99th percentile is 26 ms.
- **The disk is what is left.** Each commit has a row for each of hundreds of batches, and so touches
  that many pages of the index. In a model of that, a cache of 16 MB gained nothing, and a log eight times
  as long gained a third, with longer spikes. Neither was kept. Facts stored by write, not by batch, would
  end it, but need another format and a way to reclaim space.

## The rate, and why it had fallen from 41,100

- **Deleting.** The journal takes over 100 s to delete these jobs, and later jobs' ends waited behind
  that. Forgetting now keeps to the disk's pace, about one batch a write. That needs no new state, since
  forgetting was already divided; tombstones would have. Records stay in memory for longer instead.
  After the last job, some commits still took 0.6 to 1.7 s and one took 8.6. We have not found why.
- **Stamps.** Each small job's stamp went in a frame of its own to every worker that had any mail
  during the write, so quicker small jobs made more of them. While reports linger, that frame now goes only where the
  mail may bring the new work. Locally a task went from 24 µs to 18, and to 20 in a later run. That
  this was the fall's other half is likely, and not shown.

The rate is 45,000 while jobs are in one phase, and 30,000 while they pass their barriers. The slots
allow 55,500 at most. The deciding thread is full throughout.

## The cost of a task

Of the 18 µs, taking graphs in and storing them is 3.4, the journal's thread 4.7 more, and deciding 9.8.
With one user and 14 workers the whole is 7 to 9.

| Of deciding | Share |
|---|---|
| Decoding and judging reports | 31% |
| Placing | 20% |
| Making and sending runs | 17% |
| Ticks, of which policies and accounts are 2 points each | 12% |
| Releasing | 6% |

Placement's cycle now comes no more often than lingering reports do, and accounts are entered and saved in
smaller slices. With 2,000 workers on four cores, that took the longest cycle from 160 ms to 64.
Packed reports were again not built, since decoding is 5%. Three fifths of the time is in the
interpreter's library, on objects that have left the cache, and no step has over 12%. So 7 µs needs workers, groups
and runs as C records, and the other journal.

One profiled run's scheduler ended near its last task with no message. We suspect the profiler, which reads
frames in a signal handler. Both longer runs without it were clean.

## Long turns and stalls

Reports wait whenever workers finish more than the scheduler can read, until their windows run down.
Only spare time would end that. The longest turn is `status`, which counts every worker's queues for the
workers wanted. Filling 16,000 idle slots took 0.2 s a turn, and is now divided.

**Undoing is still one turn,** of 5 to 7 µs a task. A fifth of that decides that it is allowed, a quarter
finds the tasks again and voids their checksums, and most of the rest makes their results unready. A `gather`
between any two of those could deliver a value that is about to be replaced. An interlude would be
safe, but events would wait just as long. C might halve it. Neither seemed worth the risk.

## Restart and takeover

A restart with 2 million tasks takes 4.2 s of CPU with no sockets, against a goal of 5.

On 1,008 real nodes, with a fifth silent and the leader's power lost, 12 s passed from leading to the first
task. From its CPU samples and a smaller profile, about 2 s went until workers called, 4 on handshakes and
inventories, 3 on waiting for the silent, and 3 on the end of recovery. Counting that wait from the
start would save about a second, and might give up a healthy worker and fail its `once` tasks. It stays.
