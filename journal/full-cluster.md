# Who gets the last of the room

## The problem

One user persisted 1,200 MiB on two workers that could keep about 500. Every worker paused, another
user's trivial tasks crawled, and `ClusterFull` came after 150 s or more, where 15 were promised.

## Holding tasks back

The scheduler now stops sending a large user's tasks before the workers pause, by the size of
similar results. The job's clock runs from then, unless a running task is about to free room. The
same case ends in 19 to 21 s, and the other user's 20 tasks take under 0.1 s throughout.

That left others about 5% of the cluster, which is enough only for jobs that keep nothing.

## A default quota

| Option | Why not, or why |
|---|---|
| Take results from the largest user when another needs the room | A last copy would be dropped, against the first promise |
| Equal shares | With 600 users connected, the night could keep a 600th |
| Limit a user only while others have work | A job fills a small cluster in a second, so whoever comes later finds it full |
| Four times what is left free, while others are connected | Chosen. It is the state folder's rule too, and always leaves room for one more user |

An idle client would then fail a job that needs 85%. So the last fifth is lent when nobody else has
had work for 5 s, and the rest of the task's group is expected to fit. A job that could never fit
stops at 80%. With about 700 MiB of capacity and a second user connected:

| Step | Outcome |
|---|---|
| The first user persists 2,000 MiB | `ClusterFull` after 17 s, keeping 540 MiB |
| The second then persists 100 MiB, and sums a stream of 2,000 | 0.7 s and 1.7 s |
| Both release, and the first persists 600 MiB | 4.8 s, nearly all of it waiting for the second to count as idle |

What remains: a user who filled the cluster while alone keeps it, and a later job that needs more
than the 5% fails, naming that user.

## Tasks of unknown size

A group's size is 0 until one of its tasks has finished, and such tasks were always admitted. So each
restart, and each new function name, let more past a quota, without end.

| Option | Why not |
|---|---|
| Journal the groups' sizes | It does nothing for new names, and inventories have the sizes anyway |
| Run the task, and discard a result that passes the quota | It runs users' code twice |
| Hold every such task once its user is at the quota | That user could not even sum what they keep |
| Guess the user's largest kept result; if that doesn't fit, run one at a time | Chosen |

One at a time goes on while the user is within the quota, not counting the task's own inputs. A guess
lapses after `full_timeout`, since its task may be waiting for one that it holds back. Under a quota
of 100 MB, 60 results of 10 MB now stop at 90 MB through four restarts, and at 100 MB with a new name
for each (one run each). Results that are much larger than any before them can still pass a quota, by
the tasks that were already sent.

## Wrong guesses

- "Idle" first meant no work for `full_timeout`. The 600 MiB job then got its loan after 14.3 s, and
  would have failed at 15.
- Users' bytes were first counted every 0.1 s, and tasks that were let through skipped the check
  when they were sent. A quota of 100 MiB reached 116. Now a count is as fresh as 2% of the
  scheduler's time allows, and every task is checked as it is sent: 96 MiB. Under that quota, a
  stream of 1,000 MiB takes 1.1 to 1.2 s, against 1.0 to 1.1 with none.

## The rules in detail

### Full and failing disks

| Failure | What happens |
|---|---|
| A spill disk is full or failing | The worker pauses and says why. It lets one task finish, and tries the disk again each second. Tasks that it has no room for go to other workers |
| No worker has room for one task's result | The task fails with `ClusterFull`, once `full_timeout` (15 s) has passed with no similar task finishing |
| The cluster's memory and disks are nearly full | The tasks of users who keep much are held back, so that small jobs go on. After `full_timeout` with nothing running that would free room, the largest such job fails with `ClusterFull`. While a cut-off worker is expected back, or the cluster would not be nearly full if those that left were replaced, that wait is put off for up to `holder_timeout` |
| A spill disk's reads fail | They are tried each second. After 20 s the cluster goes on without that copy, but uses it again if it becomes readable |
| A spill disk hangs | After 20 s the worker takes no work, and hands back its queue and the tasks that are paged, have batches on it, or wait for the disk or for memory. If reads hang, they are treated as failed |
| A spill file or a transfer is corrupt or truncated | Its checksum fails, and another copy is fetched, or the result is recomputed |
| The state folder's disk is full or failing | `status` says so. A call that stores data waits 10 s, and then fails with `ClusterFull`, as does whatever depends on it, such as `fire_and_forget`. Submit it again, since `retry` can't. No task is sent, and no result or error is delivered, until the disk works again. Jobs then go on. Workers keep what has ended meanwhile for the next scheduler, so make room before you stop them. The same holds for a disk that has hung for 10 s, and for a leader that can't reach etcd |
| A scattered value or a large argument in the state folder is damaged or missing | It is copied back from a standby or a worker. A lost worker that had it is [waited for](../docs/reference/promises.md#when-a-recomputed-result-differs). With no good copy, what needs it fails with `DataLost`, until one turns up. Such files are checked at startup, when read, when they change, and daily |

### Quotas

The default, `auto`, is 80% of the room that other users leave. On workers, a user who is alone may
fill the cluster, and the last fifth is lent to a job that will fit while the others are idle.

Copies that the memory manager makes don't count. Those of `scatter` and `replicate` count for the
user who asked. Extra copies of someone else's result are maintained only while the client that
asked holds it.

A result's size is known once a similar task has finished. Until then, it is assumed to be like the
user's largest results, and near the quota such tasks run one at a time. So a user can exceed a
quota by one result, or by the tasks already sent if those turn out larger. The ranks of a gang
start together, so they go by the smallest result of the last kept gang of that function, and a first
gang may exceed it by all its results. Results of up to 1 KiB
are held back only once similar ones take 1 MiB, so that a user at the quota can still sum what they keep.
