# A scheduler for 2,000 workers and 600 users

With [the table](task-table.md), a task of 200 users still cost 21 µs, and small jobs took 3 s at the
99th percentile. The target was 50,000 scheduled tasks a second, 7 µs for each of the user's (2.4 make a
scheduled one), and 0.5 s.

Unless said otherwise, figures are single runs on four cores of a machine whose other 28 were
overloaded, with a Python built without optimisation. Such runs differ by a fifth.

## Why a task cost so much

With no sockets, 2,000 workers of 8 slots and 600 users, the machine took 33 µs for a scheduled task.
No function was slow. The samples lay on the first touch of each record: a frame had about one task, so
each touched a worker's two dozen objects and a user's, which had all left the cache.

| Tried | Gain |
|---|---|
| References counted inline, and no thread-local frame | About 5% |
| Reports linger, a window is filled from one client, and records are fetched ahead for each | 33 µs to 20 |
| The survey of a held answer's lineage in C | It was 8% of a job |
| One buffer for all batches' facts | Growing 600 was 2%, and fragmented the heap |
| Packed reports; a group's fields sent once | Not built. Decoding is 4%, mostly for the results' bytes, and those fields are a tenth of a run |
| Ticks that visit no worker | Only one scan was shortened. They are about 5% together |

Lingering commits more tasks to each worker, and delays what follows them. So it is not tied to the
cluster's size, or to lag, by when small jobs already suffer. It grows while tasks take over half of the
scheduler's time, and is zero otherwise. The scheduler names it in each run, so that a small job's
report, or a writer's, is never held. On the simulated clock, a night of 60 users took 231 s with it,
against a floor of 225.

## Why small jobs were slow

We had blamed the stand-ins. Timing each leg of each small job showed seven causes.

| Leg | Cause | Now |
|---|---|---|
| 2 to 3 s before it was sent | A client whose frame took over 1 ms rested for as long as workers queued | At most 16 times what it took |
| The same | Waiters of up to 2,000 skipped the crowd's queue, and 600 users woke that many at once | Only those of up to 100 do |
| Behind other urgent tasks | Half of all users are below their shares, so 27% of all tasks were urgent, and each fetched its table | Among many users a large job is urgent only with nothing out |
| 0.4 s for a slot | Slots that begin together end together, which the estimate denied | Workers with short tasks are preferred. Its gain was within the noise |
| 1.2 s for its report | A turn reads 64 KiB of a trunk, so reports queued unseen in link processes | They say how long, and reading comes first |
| 0.3 s to be told | Its chore waited for a round of 150 others | A new chore's second slice comes first |
| 70 ms for each commit | The journal's thread waits for the GIL a dozen times | A shorter switch interval. No gain was seen beside the shared disk |

Telling the machine that it was behind, by itself, halved the rate. Workers that wait for their turn look
idle, so no other found their lanes worth joining, and each choice compared 256 of them. A busy scheduler
now skips that comparison for a small table, and decides nothing until it has read for 8 ms.

## Fourteen workers

We thought that taking a graph in filled the core. It was a quarter of it.

| Step, with a real client and 1.5 million tasks | µs for each of the user's |
|---|---|
| Before | 11.5 |
| Tasks read from the client's bytes (intake 2.8 to 1.0), and the thinner bridge | 9.1 |
| TLS in link processes for all but two workers | 7.0 |

The hop's cost to a lone task on real machines has not been measured. Idle workers also had every task of
every long window tried for stealing, each few milliseconds. Sampling those, and resting after a vain
search, took an array of small blocks on uneven stand-ins from 11.5 s to 8.7.

## The target

`scheduler_alone.py --slots 8 --users 600 --tasks 30000000 --pace-ms 120 --all-first`, on 32 quiet
cores, once for each commit. The first was before the fixes for trunks, chores and surveys, and before parties.

| | bf068c5f | 2dd1308d | With unread reports allowed for | Goal |
|---|---|---|---|---|
| Bytes a task | 196 | 194 | 195, or 5.5 GiB | 200, and 8 GiB |
| Scheduled tasks a second | 41,100 | 26,500 | 34,400 | 50,000 |
| µs a task, with intake and the journal's thread | 17 | 24 | 20 | 7 |
| Small jobs' median, in seconds | 1.2 | 0.65 | 0.59 | |
| Their 99th percentile | 2.1 | 3.7 | 2.5 | 0.5 |
| Longest stall, in seconds | 0.35 | 5.9 | 1.4 | 0.1 |

**Only memory met its goal, and the rate fell by a sixth** while small jobs became twice as quick. We have
not told reading first from the policies that were added meanwhile. The first column's stall leaves out
the time in link processes. The second run collapsed as its second phase began. Our guess is that tasks
whose reports were unread passed for long ones, which began a contest between parties. The third allows
for that, but its host was also quieter. Both spent their last half minute with next to no task left,
probably while the journal deleted all 600 jobs. Until then the third finished 38,000 a second.

With 1,000 workers and 150 users on four cores, small jobs took 0.3 s, and 0.7 to 0.9 at the 99th
percentile. On the quiet cores, 14 stand-ins took 27 and 29 s for 3.5 million tasks, at 9 µs each.

- **The rate** is bound by one core's misses of the cache. No function has over a tenth. The next step
  would be workers, groups and runs as C records, and reports judged from their bytes.
- **Small jobs** wait for a slot that is never interrupted, up to 0.47 s here, and then run for 0.12.
  Only slots that are kept free would end that. Past the scheduler's rate, their reports still queue.
- **One user of long tasks** starts a contest between parties, which then takes a fifth of the core.
