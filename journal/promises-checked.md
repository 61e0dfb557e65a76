# Checking the promises of 0.5 from outside

## The problem

The simulator and the fault harness were written beside the code that they check. This check lists
what the brief and the manual promise, and judges only what users can see. Its checker is not in this
repository, and uses only the commands, the client, signals, `/proc` and a packet filter.

## Method

A *night* has six workers of two slots on three loopback machines, and up to eight users with tokens
of their own, all on four cores. Caps are 512 MiB, or 1.5 GiB in a second environment. Users run
frames, arrays, models and scripts, and write to a disk, a stand-in for S3, PostgreSQL and SQLite.
A fault comes every few seconds.

| Target | Faults |
|---|---|
| Workers | Killed, stopped or frozen: one or several. Cut off, one way too. Restarted on an old or empty disk |
| The scheduler | Killed, stopped, frozen or cut off, alone or with a worker. Started with an empty folder, or a backup |
| Standbys | An old or empty folder on either side. A frozen etcd |
| The state disk | A tmpfs whose every free page another program takes, also while nodes are killed |
| The store | Requests fail or hang while a worker dies. Every worker and spill disk is wiped |

What is recorded:

- Each call, answer, error and warning, beside the expected answer. Outputs and held results are read
  again after later jobs, and at the end.
- The start, each 0.1 s and the end of each run of a traced task or script, written by itself.
- Each object that S3 commits, and each file of Dask's writers as it appears.
- Each worker's memory, every 0.4 s or so; `who_has`; `status` after each fault; all logs.

An error is excused only by the fault that causes it. So a small published frame may be lost only if
two machines were struck together or within seconds, or one within a second of its making.

## The promises

The evidence is that of the last three nights. It counts answers, unless it says otherwise. Answers
count for packing, lending and a full disk only if that was seen to happen in their night.

| Promise | Evidence |
|---|---|
| Outputs equal one machine's, byte for byte | 60 |
| No drop or spill loses or changes a held result | 20, of 2 GiB held |
| No worker passes its cap | At most 95% of it |
| A restarted worker's earlier life is not named as a holder | 312 looks |
| Faults cost only time: no hang, and no undocumented error | 1,138 |
| No node exits or logs a traceback by itself | 27 faults |
| A task with a small result does not run again once its user has seen it finish | 752 tasks |
| A held or published result is never mixed, and a small one has a second copy | 103 |
| No healthy run is stopped | 2,405 tasks |
| A task never runs twice at once, and a stopped run is not unwound | 295 second runs |
| A `once` task starts once | 24 |
| Each file is whole or absent | 299 files |
| Writers leave each row once | 170 |
| A plugin's rows are delivered or reported lost | 30 |
| Names, variables, queues and scattered values last, and are never old | 447 |
| A lock is never held twice | 68 holders |
| What the store has outlasts every worker and disk | 91 |
| Shelved results come back the same, in a job of 260,000 unseeded tasks | 162 joins made again |
| Packed spills come back the same | 20, of 1.6 GiB held |
| A script runs once, and its status and output are right and never change | 30 |
| A job keeps to its workers, variables and packages | 38 |
| A user reaches its least slots, and never passes its most | 32 |
| Readers that lend slots read right, and no worker passes its slots | 26 |
| A worker's old or empty disk harms no answer | 195 |
| A takeover loses nothing, and an old or empty folder never leads | 267 |
| A wrong state folder can be put right, and a restored one gives nothing old | 97 |
| A full state disk gives `ClusterFull` or a wait, and loses nothing | 325 |
| No task or stored object stays once users have left | 3 nights |

## The nights

| Seed | Aim | Faults | Jobs | Answers | Found |
|---|---|---|---|---|---|
| 21 | Writers | 11 | 75 | 216 | 2 |
| 1 | Standbys, the store on S3, scripts, environments, shares | 7 | 127 | 505 | |
| 2 | Shelving, packing, wrong and restored folders | 9 | 98 | 309 | 2 |
| 3 | As 1, with shelving and lent slots | 7 | 172 | 703 | |
| 4 | Writers, a full state disk, wrong and restored folders | 11 | 163 | 561 | 2 |
| 5 | Shelving, packing and the store, under kills | 15 | 88 | 252 | |
| 6 | Writers, and a full disk that makes the journal fail | 8 | 159 | 525 | 1 |
| 7, 307, 607 | Everything, once 1 was fixed | 25 | 317 | 1,057 | 3 |
| 10, 12 | Second copies and `once` | 19 | 78 | 235 | |
| 13 | Scripts that restart | 10 | 55 | 145 | |
| 14 | As 6, with a standby and the store | 9 | 166 | 675 | |
| 15, 315, 615 | Everything | 27 | 335 | 1,138 | |

1. **A silent loss.** While the journal failed, a client was told of finished writers that a restart
   then ran again. A smaller case left a cleared folder part filled.
   [It is fixed](bugs/told-work-reruns-after-a-full-disk.md) for marked tasks. Work of which no client
   has been told can still run again then, as eight tasks did in night 15.
2. **A scheduler kills a run of which it has no record.** The manual said that a run which is no longer
   needed is never killed, but a restart does so once its job has been released. A start with the wrong
   folder kills every run, scripts included. Such a run may have a rival, and nobody could cancel it,
   so this stays as a limit.
3. **A command that meets the wrong folder was told that its token had been revoked.** It is still
   refused, but the error names both causes.

The judge was widened for those limits, and for documented things that it had first called
violations: names and scripts that a backup lacks, a script's output that a full disk had refused,
`logs` giving up after 5 s with no scheduler, and `TeardownError` from `close`. In night 6 a script
exited with 1 while the disk was full, and its output was lost. That was probably `ClusterFull`;
scripts now record their errors.

## Does it catch anything?

Each of 35 violations that were planted in clean records, one at a time, was caught.

Thirteen safeguards were also switched off in a copy of the source, in four nights: `once`, the rule
for held results, second copies, juries, kept results, drafts, locks, the return of lent slots, a
user's most slots, scripts' ids, writes to the store, deletions from it, and the refusal of old names.
Each showed, as did a worker that dropped a row and one with twice its cap.

Two things were missed at first:

- **Second copies.** Any kill before a result was made excused its loss later. Now only kills since
  its last right answer count.
- **A full disk hardly hurt.** SQLite writes over its own log, so `status` never showed a failed write
  in night 4. A job of 50,000 tasks now makes the journal grow, and the next such night found the loss.

## Not checked here

- That a paused worker refuses work, and that the view matches an inventory within one cycle. Those
  need the wire, which [the fault harness](../faults/PROMISES.md) records.
- Environments that differ in versions. These differed by name.
- Power loss, damaged files, a second standby, and brief spikes over a cap.

## After the release's last change to the source

At 14575502, with seed 81, two of the three nights were clean. In the third, [one script's output came back
empty](bugs/script-output-is-lost-after-a-full-disk.md), which failed 4 of the 28 verdicts. On the same commit, 1,500
simulator seeds in five modes and 24 seeds of the fault harness were clean, and every release's folders opened.
