# The history of jobs

**Problem.** A night's finished job left `status` after 20 others, and every ended job was gone after
a restart. The log named none, and `span` was dropped, so jobs were called `sum-aggregate`.

## Where it is kept

| Option | Outcome |
|---|---|
| A database or log file of its own | Not built. Standbys would need a second kind of shipping, and a record could not share a commit with its tasks' deletion |
| Tables in the journal, searched by SQL | Not built. Standbys copy rows, not tables, and searches would fail with the disk |
| **Rows in the journal, and in memory** | Chosen. Restarts and standbys need nothing new |

A job that has tasks is already durable. Its record is written with the deletion of its last ones,
under its own number, so a crash leaves one or the other. The record holds the job's account, and the
report is made from that only when someone asks.

## What is evicted

Oldest first lets tiny jobs evict a large one. So does an equal share for each user, which is 109 KiB
for each of 600. Largest first would in time keep no small job at all. These were not built. Room is
shared by scale and then by user, and an evicted record is added to its user's hourly totals.

## What it costs

`python -m benchmarks.history_cost`: one job of ten slot-hours, then 300,000 one-task jobs of 600
users. Single runs on a loaded machine, of the state machine and journal without sockets.

| | Before | With the history |
|---|---|---|
| CPU for each job | 182 µs | 280 µs |
| Longest turn of the loop | 4.6 ms | 10.7 ms |
| Journal | 4.1 MiB | 34.7 MiB |
| Reading it back | 0.00 s | 0.39 s |
| A search of all 48,632 records | | 74 ms, in turns of up to 4.9 ms |

The large job was kept, and the totals counted all 300,001. On a real cluster, the median of a
one-task `get` was 4.2 to 5.2 ms before and 3.9 to 4.6 ms after, in three runs each.

## Agreeing with what clients were told

Clients heard of an end up to 0.1 s before it was written. After `kill -9` in that time, the client's
release stopped the second run, and the job was recorded as cancelled, with no error.

| Option | Outcome |
|---|---|
| All news waits for the disk | Not built at first, since jobs could not end while the disk is full. [It proved necessary](bugs/delivered-task-runs-again.md) |
| Clients repeat what they heard when they reconnect | Chosen for results, whose ends workers remember too. It can't serve for errors: a script exits on one, and nobody else knows it |
| A job's first error waits for the disk | Chosen. `submit(...).exception()` took a median of 8.8 and 9.4 ms, against 5.7 and 5.4, on a loaded machine |

Looking for others of the kind found four, three of which need no crash:

- Retrying one of two failures cleared the job's error, so it ended as cancelled.
- A retry that came during recovery was undone by the stored error.
- A refused batch left its job finished or cancelled.
- A finished job turned failed when a lost result could not be made again, though nobody was told.

The simulator now compares the history with what each client heard, in every seed. It found
two more: a released future's watcher failed a finished job, and a job that was read back in the
scheduler's first instant was taken for a new one. Later, a client's `restart` cancelled tasks that
only it knew to have finished, and a result that was released while its error waited for the disk
failed its job unheard. That error is now withdrawn. One case can't be mended without waiting for
the disk: if a job's last ends are lost with the scheduler, the workers and the client, it runs again.

A retry also runs failed results that the client has released, if others still take them, and their
job can then finish. The simulator counts one as finished once something made from it is heard to be.

The check allows two disagreements, both for a job that its client last heard finish:

- The record is missing, or has fewer tasks finished than the job has, whatever its state. A scheduler
  must have started since the client did, and the client must have died or overstayed.
  That is [an open bug](bugs/last-job-missing-from-history.md), and 4 of 1,000 seeds needed it.
- The job is failed, and the error lies unread on its dead client's connection.

It judges no job with a task that leads to no wanted result, unless that job failed, nor a result whose
latest news the client may have missed.

## What failed

- Looking through every record for old ones stalled the loop for 24 ms. Only each user's oldest
  are looked at now.
- Accounts were saved every 5 s or 5% of a job's age. A job of 20 slot-seconds that a crash
  interrupted was recorded with 16.2. Saving every 1 s or 1% gave 19.4.
- The first version wrote its backlog whenever the disk had any room, in the transaction that jobs
  wait on. It now writes what fits an eighth of the room. Free space does not show a user's quota,
  so the journal also [puts history off](bugs/script-output-is-lost-after-a-full-disk.md) after a write has failed.
- A span is an annotation, and annotated graphs are run unoptimised. Naming a job would have slowed
  it, so that annotation is passed over.
- `submit(job_name=)` was not added: programs may pass that keyword to their own functions.

## The rules in detail

### What is kept

The history is in the state folder, so it survives a crash or a takeover. An interrupted job has one
record, whose figures may lack its last second or 1% before the crash, and the tasks that ended
while there was no scheduler. A job that was under a second old may show the restart as its start.

A job's outcome is the last one that its client was told. To keep that true, its first error and its
last results reach the client only once they are on disk. That adds one disk write to each
`submit(...).result()`. If the disk is failing or has been stuck for 10 s, only clients whose tasks
had side effects keep waiting. A retried job counts as failed until all its tasks have finished.

The default `history_size` holds about 48,000 one-task jobs, while a large job takes tens of KiB.

| When | What happens |
|---|---|
| The history is full | Jobs of under a second, a minute, an hour, and longer each have a share of it, and failed jobs have their own. The oldest records go from the most overdrawn share, and from the user who has most in it |
| A record has been dropped | Its job still counts in its user's totals, by the hour in which it ended, except in a search by name or state |
| The disk is filling | The history shrinks to an eighth of the room, but not below 1 MiB |
| The disk fills suddenly, or fails | The history is full once it has grown by another 512 KiB, or to 1 MiB if that is more. Restarts add at most 512 KiB in all |
| A record is damaged | It is dropped, with a warning |

### The dashboard

The charts reach back twelve hours, or to the scheduler's start, whether or not anyone was watching.
Any number of open dashboards cost the scheduler about one snapshot a second. The page loads nothing
from the internet.

Its port and certificate are kept in the state folder, so an open page carries on after a restart.
Each standby has its own, and serves a dashboard only while it leads. An open page moves to the new
leader, or offers a button for each standby if the browser does not trust that certificate yet. A
tunnel must be opened again, to the new leader.
