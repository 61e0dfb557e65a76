# A scheduler that outlives its machine

With one scheduler on SQLite, the loss of its disk lost every job and published name. Writing a
consensus protocol was ruled out, so the choice was what to keep in etcd.

| Option | Why not |
|---|---|
| The whole journal in etcd | etcd takes 1.5 MiB in a request and a few GiB in all. A night's batches and literals are larger |
| A shared or replicated disk | Not there on most clusters, and a takeover would read the journal back from the start |
| A lease, and a list of the standbys in step | The list says who was in step, not that its disk is still the same one. A standby restored from a backup would lead |
| **A lease, and a mark: the latest write that may have been acknowledged** | Chosen. It costs one etcd write for each group of acknowledgements |

The mark makes safety one comparison: a folder that has not reached it can't lead. Old disks, empty
disks and a standby that fell behind are all that case. The mark moves in a transaction that checks
the lease, so it fences a frozen leader too, with no trust in clocks. Only the first three were
reasoned about; none of them was built.

A standby applies each write to a live state machine, through the same `apply` as a restart. So a
takeover is only the wait for workers, and one pass over the tasks.

## Measured

`benchmarks/takeover.py`: 3 million tasks, 1,000 workers that pretend, 10 ms a task, three etcd
members, all on one 32-core machine that was about half busy with other work.

| Leader frozen at this share of the job | First and median worker has a task again | Recomputed |
|---|---|---|
| 40% | 5.7 and 5.8 s | 0 |
| 62% | 6.2 and 6.6 s | 0 |
| 90% | 6.0 and 6.4 s | 0 |

The scheduler was the bottleneck in those runs, and the last worker waited 5.9, 25 and 9.5 s for a
task. At 30 ms a task and 62%, on an overloaded machine, all had one between 7.3 and 9.7 s. A standby
that was started on an empty folder in mid-job was in step after 12 s.

About 3 s of a takeover is the lease, and in the first run 1.2 s was the pass over the tasks. On a small
real cluster a takeover took 3.1 to 3.6 s, 6.0 s when etcd's own leader froze too, and 0.5 s after
SIGTERM.

Clean runs, alternately, with the scheduler as the bottleneck: 71.0 and 63.1 s alone, and 67.1 and
67.4 s with a standby. That difference is inside the noise. A profile puts shipping and etcd at 2.4%
of the leader's time, without TLS. The standby used 9 s of CPU to the leader's 61.

## What went wrong

- Workers knew only the addresses that they were started with. A standby added on a new machine
  showed as protection, and would have led an empty cluster. The leader now names its standbys.
- That gave one scheduler two names, and a peer hangs up on a silent leader when another address
  answers. So a probe asks who has answered.
- A leader with a failing disk kept its lease, and a healthy standby waited for ever. It now yields
  once a standby has been ahead of it for 6 s.
- A standby never refunded a deleted batch, so after a takeover each user would have been charged
  for all that they had ever submitted. Comparing the size of every collection in a leader and its
  standby showed it, and the simulator now compares their charges.
- A standby whose disk hung on a literal went on saying that it was in step, which would have held
  up every acknowledgement.
- A leader that was cut off still listened, and refused for good a token that its successor had
  issued. Once its lease is in doubt it now only tells peers to try again.
- On SIGTERM the leader closed its standbys' links, stopped waiting for them, and marked its last
  write alone. Nobody could then lead. The fault harness found it; marking now stops first.
- A leader that could send but not hear gave its silent standbys up and marked a write alone, with
  the same result. It now leaves one behind only after etcd has answered a later renewal.
- A deposed leader can't reuse its task records, which the collector does not track. It starts
  again as a new program in the same process.

## When etcd goes back

The mark is only as good as etcd's own data. With etcd restored from a backup, a folder of the same
age could lead, and the one with everything overwrote itself. From its head alone a folder can't
tell that from an ordinary takeover, which also drops a tail of writes.

| Option | Outcome |
|---|---|
| Refuse to drop any write | Most takeovers leave an unacknowledged tail, so each would need an operator |
| Keep a copy of each folder that is overwritten | Loses no bytes, but tells nobody, and doubles the disk needed |
| Put the last mark in the next write | Free, but misses the last acknowledged write, which may be the revocation |
| **Note the mark on the leader's disk before acknowledging** | Chosen. One more sync for each group of acknowledgements: the median `Variable.set` took 26.4 and 18.1 ms with it, and 12.0 and 16.2 ms without, in alternate runs of 300 on one overloaded machine and one disk |

Only the last was built. A standby gets the note a moment later and is not waited for, so if the
leader's disk is lost as well, it may not know of the very last write. Heads can't be compared by
size once folders have parted, so each folder lists where every earlier term ended. Epochs were
etcd's revisions, which a restore hands out again; they now grow by a random step.

## Servers that are not one etcd

Two lone servers in `--etcd` gave two leaders after a 2 s stall. Comparing cluster ids would miss
the likeliest case: an id is a hash of the peer URLs and the token, so servers that a package
starts with its defaults share one. A scheduler writes a random key through one server and reads
it through the others. One that is silent is assumed to belong only if the cluster has at least as
many members as the setting lists, and then its id must match.

## Literals

They were compared by name, so a truncated copy counted, and a leader that had lost one had the
standby delete the last. The true checksum is in the journal already, so the files' format is
unchanged. A file is read again only if its inode, size or change time differs, a read of it fails,
or a day has passed. Repair uses a standby first and then the workers.

## A full disk

A leader yielded only when a standby had a write that it lacked. The journal's log is reused in
place, so a full disk went on taking rows while it refused every literal. A standby now reports its
room, and the leader yields after 6 s to one that could take what it refused. That is inside the
10 s for which a client waits, so the call succeeds: after 8 s on a full tmpfs, and after 8 s on a
frozen ext4. The standby must have twice the leader's room besides, or like disks would take turns.
The fault harness then found that a standby which started again on a full disk exited, since SQLite
could not make its log. It now waits for the disk.

## The rules in detail

### Who may lead

etcd itself may have been restored from a backup. So a scheduler that has just started, or has not
heard from etcd for 10 s, first asks every scheduler that could have gone on without it. It leads
only when all have answered, and none has later work.

A scheduler that has lost its folder, or a leader with an older copy, no longer knows which standbys
had joined it. The others then ask the workers that have kept running. If there are none, they wait
for `slackwater lead`, which applies to that one wait. If a scheduler with later work turns up
afterwards, it exits and keeps that work.

A new `cluster_name` gives up absent schedulers. The old name is then closed in etcd, so that they
can't lead beside the rest, and it can't be used again. The default name never counts as a new one,
since the flag may only have been forgotten. A folder that has had standbys also needs a new name to
run without `--etcd`.

Only the leader serves clients, workers and the dashboard. It tells connected workers and clients
about its standbys, so they also find one that was added later. A standby refuses a folder that has
another cluster's data.

### Rarer failures

| Failure | What happens |
|---|---|
| The leader's disk is stuck, failing or full | It hands over in about 8 s, and waiting calls go to the new leader. It also does so if it has no room for a change, and a standby has room for three times as much |
| A standby's copy of a scattered value is damaged | It fetches the leader's: before it is in sync, or within seconds if it is running |
| Every scheduler stops | No one leads until the last leader is back on a working disk, along with each standby that it was still writing to. An empty folder will do for one whose disk is lost, if a running worker or an operator confirms the rest |
| A row in the leader's folder is damaged | When a standby next joins, the row is repaired from the leader's memory or from that standby. If the row's key is damaged too, the log says so, and no standby can catch up until you restore the folder |
| A minority of etcd is lost | Acknowledgements pause for up to about 2.5 s, and `status` says so. If etcd ends the leader's lease early, it takes another, and standbys that still hear it leave it 2 s for that |
| A majority of etcd is lost | Nothing is acknowledged, and after 7 s no one leads until etcd is back. Workers keep everything. After 10 s, it is as if every scheduler had stopped |
| etcd is restored or emptied | The scheduler with the latest work leads, in whatever order they start |
| etcd is out of space | Nothing is acknowledged until its alarm is cleared. The log and `status` name the alarm after 3 s, and calls fail with `ClusterFull` after 10 s more |
| `--etcd` lists servers that are not one cluster | The scheduler uses those that are one cluster and most of the list, and `status` names the rest. If there are none, it exits and says why |
