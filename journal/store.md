# A store that outlasts workers

## The problem

Results lived only on workers. A reclaimed pool lost its published datasets, an idle 400 MiB dataset
kept four workers up, and a job larger than the disks failed.

## Choices

These were settled by reasoning; only the chosen side was built.

| Question | Chosen | Instead of, and why not |
|---|---|---|
| What is the store to the scheduler? | Journalled rows, asked at the places where a last copy matters. While it fails, an absent holder | A worker's record. Placement, exchanges, leases and capacity would each need an exception, and no inventory would rebuild it |
| How are frees noticed? | A round of the published results and the objects, a slice at a tick | A hook in the release of every result, which every task would pay for |
| What is deleted? | A name that was journalled before its first byte | Whatever a listing shows to be unknown. With a wrong or old state folder, that is everything |
| A writer that thaws after the deletion? | Its row stays, and the name is deleted again for a week | Fencing, which fsspec has no common means for |
| Large results? | Parts of 4 MiB, each one request | Multipart uploads, which a crash leaves behind unseen, and whose buffers are the library's to size |
| Where does fsspec run? | In a process of its own | In the worker, where a dead mount hangs a thread for good |
| Its memory? | Set aside from the start | On demand. It is most needed when memory and disk are both full |
| Whose word loses an object? | Only the scheduler's, as it relays | A worker's, which may only lack the mount |
| What shows an old state folder, with no worker left? | A stamp in the store | Nothing: a backup would delete what a later folder had published |

## Figures

`python -m benchmarks.store`, with two workers of 2 GiB. SeaweedFS ran on loopback, on the same four
cores and a disk that other work shared. One run each, so these are rough.

| Seconds | Write and read back | Shrink to nothing | Use on new workers |
|---|---|---|---|
| 64 of 16 MiB, folder | 3.2 | 1.1 | 1.3 |
| 64 of 16 MiB, SeaweedFS | 6.9 | 1.9 | 3.4 |
| 1,000 of 16 KiB, SeaweedFS | 7.4 | 3.6 | 6.0 |

s3fs alone, on ten threads, wrote 212 MiB/s there (31 while the server made its volumes) and read
700 to 820. That allows 6.2 s for the second row's first cell, and 1.3 s for each of the others.
Small results are bound by requests, and are not gathered into larger objects.

With five transfers at once, a worker's overhead was 151 MiB for a folder and 188 for S3. With
three, an S3 porter peaked at 84 MiB, of about 104 set aside. Freezing SeaweedFS for 64 s under a
job cost that time and 1.6 s more, and nothing was made again.

## What went wrong

- Any drop in favour of the store put off `ClusterFull`. A worker that fetched and dropped one result
  in turn did so for ever, and the simulator found nine such hangs. Only new writes count now.
- An object was doomed once nothing needed its result. But a result stays ready until its turn to be
  released, and can gain a user first. One seed in 2,000 found that.
- The scheduler made the store's folder again if it had gone, to cope with an emptied store. Under a
  missing mount, workers then wrote to their own disks, and all looked well. A missing folder is now a
  failing store.
- The stamp rose only with a new dataset, so a restore drill beside a quiet cluster deleted its objects.

## Left out

An exchange's blocks are [stored and fetched back whole](outliving-machines.md#the-store), and never read by range. Checkpoints still go to
a second machine. Nothing reads idle objects to find rot early.

## Keys, rights and large results

Running it as an operator would, against a small S3 server with AWS's delays and refusals, showed three
losses. A porter kept its first key for good. One result moved a part at a time, so 1.5 GiB at 0.15 s a
request needed 115 s, and missed a drain of 60 s. Without `s3:ListBucket` a missing stamp gives 403, so
none was ever written.

| Question | Chosen | Instead of, and why not |
|---|---|---|
| Who spreads the parts? | The owner, with a request for each part under one fair semaphore | Threads in the porter. A large object could starve a small one there, until that passed for a hang |
| When is a part read back? | Straight after its write, while the owner checks the whole's checksum as it sends | The whole in order afterwards, where each part that is backing off holds up those behind it |
| A replaced key? | A new client after any failure but a 503 | A new porter. That fails the requests in flight, and two at once would pass the memory set aside |
| A part that fails? | The porter, which has its bytes, tries again. After that the worker remembers which parts are there | Failing the deposit. Ten seconds of that ended a drain, even while the next try was under way |
| No right to list? | A 403 means "missing" if it comes both before and after a good read of `format` | Refusing such a key at the start, which was built first. It stopped clusters that had worked. A lone 403 won't do, since an expired key gives that too |

The first version retried a refusal as long as a 503, and took over 6 s to refuse a bad key at the start.
A refusal now gets one more try, with a new client.

It also made a new client after a 503, and took the store to be down if nothing had succeeded during one
quick try. With 15% of requests refused, eight lanes then failed a write of 256 MiB. And a failed request's
bytes stayed in its exception's cycle, so one lane peaked at 88 MiB of the 69 set aside. It now peaks at 63,
and eight lanes at 128 of 181. Forty new clients in a row left it at 66.

The 1.5 GiB now drain in 24 s, against a floor of 14 for eight lanes. The server was Python on the same four
busy cores; two runs beside other tests took 39 and 52 s.

## The rules in detail

### What goes there

The key must write, read and delete under the URL: on S3, `s3:PutObject`, `s3:GetObject` and
`s3:DeleteObject`. Without `s3:ListBucket`, an object that is refused while the store's other files are
not counts as missing. To replace a key, change the file that holds it: it is read again whenever a
request fails.

| What | When |
|---|---|
| What a stopping or retiring worker holds | If no other worker is staying, or none has taken any of it for 2 s |
| A worker's oldest results | Once its memory and disk together are 75% full, or 50% while tasks are waiting for room. This excludes the results of a user with a `--kept-quota`, copies that `replicate` asked for and, until the whole cluster is half full, a shuffle's blocks |
| A shuffle's blocks | While [machines keep being lost](outliving-machines.md#second-copies), if the workers have no room for second copies |

Scattered values and small results are in the state folder instead. Unpicklable results stay on
workers.

So a shuffle may be larger than the workers' memory and disks. Its blocks are fetched back whole if
they all fit in 45% of those. Otherwise up to 64 workers read each one through once, to check it, and
then serve its sections by range. That takes a request for each block and output, so use large
partitions: with sections of 32 KiB, a shuffle through S3 is about ten times slower than on disks.

A worker gives up its own copy only after it has read the store's copy back, the checksum is right,
and the scheduler has recorded that. The state folder's copies are recorded and read back too before
the last worker gives up its own; if that fails for 10 s, it stops as if there were no store. Workers read from the store when no worker has a result, and
clients do so through the scheduler. `explain` names a result's object. `adapt` keeps no idle worker
for a result that is in the store, unless `scatter` or `replicate` asked for that copy.

Each worker uses the store through a helper process, which counts under `OVERHEAD` in `status`. That
takes the library's memory, and 16 MiB for each request in flight. There is one request, and one
more for each 512 MiB of the cap, up to 8. Results move in parts of 4 MiB, so a single one uses them
all. If that comes to over half of the cap, the worker says
so, writes nothing, and reads through the scheduler.

### Failures and deletion

| Failure | What happens |
|---|---|
| The scheduler is given another store, or none, while it has results in one | The same, unless the new store is a copy. Every object is then read, and counts as still to come until it has been. Workers write any that are missing, if they have them |
| A standby is given such a store, or none | It exits, and says why, as soon as the leader has a result in its own |
| It is slow | Whatever needs it waits. A request that makes no progress for 30 s counts as failed |
| A request fails, as with 503 | It is tried again with back-off up to 8 times, until no request has succeeded for 2 s |
| Writes still fail | Workers keep their copies, and each second resume with the parts that are missing. `status` and the `store_failing` metric say so. After 10 s, stopping workers and full disks are handled as if there were no store |
| A shared folder's `slackwater-store-1` has gone | Reads and writes fail until it is mounted, or you create it again |
| Only some workers can't use it | They read through the scheduler. After 10 s, other workers write their published results for them |
| Reads fail | After 20 s the result is recomputed. If it can't be, or its task has side effects, the store is [waited for like a lost worker](../docs/reference/promises.md#when-a-recomputed-result-differs). The object is used again once it can be read |

The scheduler records each object before it is written, and deletes it by name once its result is
freed. It never deletes anything else, so your own files and other clusters can share the URL. If
the worker that was writing an object is lost, the deletion is repeated at doubling intervals for a
week, in case that worker was only frozen.

A scheduler with the wrong state folder leaves all objects alone. With an old copy of the right
folder, it deletes the objects that it knows only after `slackwater unclaimed --delete`, and never
the others. So if you restore a backup or discard a state folder, you must remove the leftovers
yourself. [Stored formats](../docs/reference/limits.md#stored-formats) has their layout.
