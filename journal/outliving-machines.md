# Shuffles that outlive their machines

## The problem

Sixteen machines rechunked 2 GiB twice, and one vanished every 5 s. That takes 24 to 29 s with no loss, and made none of its
256 outputs in 150 s. One lost block sent its whole exchange back to waiting. Every reader was handed back, and the exchange was
measured again once all blocks existed at one moment. With 4 s to notice a loss, the next one came first.

## The design

| Part | Why so |
|---|---|
| An exchange stays open, and each holder's measured sizes stand | A block that comes back with the same checksum has the same sizes. Any other checksum starts the exchange over. A directory names only the checksums that were measured, so no gather can mix two generations |
| Only outputs for which the lost block's holder had bytes become unready | The scheduler has those sums already. A gather's size is exact, so it knows by itself when the lost blocks had nothing for it |
| A gather that lacks only lost blocks *stalls* | It keeps its bytes, but gives up its place in the window, and its memory to any task that can't be fitted otherwise. The block may have to be made on that very worker |
| A worker that is silent for 0.8 s gets no work or copies, and is read around | It counts as briefly paused, so it keeps its backlog, and a false alarm costs little |
| From the second loss, blocks are copied as they are made, and repaired | Even with all the above, each loss stops a dense exchange for over 4 s |
| A checkpoint's risk is the losses expected, up to as many as were seen | It was at most one. With no bound, one crash an hour into a job would predict 60 |
| A worker takes such copies only as fast as it makes room | It used to fill up past the point where it pauses |

Not built:

- **Readers that try a second holder by themselves.** Every directory would list both copies, and change with each repair. Each
  reader would also have to time out for itself. The scheduler sees silence nearly as soon, and tells all at once.
- **Handing stalled readers back, and keeping only their bytes.** They would wait for a moment when all blocks exist, as before.

## Figures

`python -m benchmarks.spot`, in the simulator: two shuffles on 16 machines. Seconds, for one to three seeds. The small night has
half the cluster's memory in each shuffle, and the large one twice that memory.

| | Small; a loss every 5 s | Small; every 2 s | Large; lives of 20 to 120 s |
|---|---|---|---|
| No loss, before and after | 19.4 | 19.4 | 58.0 |
| Before | 172 | Not in 400 | 215 |
| The open exchange alone | 65 | Not in 400 | 132 |
| All of it | 35, 35, 35 | 32, 32, 35 | 79, 76, 95 |
| All but copying blocks as they are made | 65, 59 | | 114, 146 |
| All but heeding silence | 45, 45 | | 142, 131 |
| All but pacing | 35, 35 | | 76, 68 |

Pacing gains no time here, and may cost some. It takes the large night's pauses from 27 to 43 worker-seconds to 0.1 or less. The
new price of a checkpoint was not measured apart.

| Other nights | No fault | Before | After |
|---|---|---|---|
| Four small shuffles; lives of 20 to 120 s | 32 | 184 | 62, 52, 62 |
| Large; a loss every 30 s | 58 | 73 | 65 |
| Large; a fifth of the machines, late | 58 | 74 | 73 |
| Large; half the disks drop to 3 MB/s early | 58 | Not in 400 | 120 |
| The same, while the last shuffle is read | 58 | 151 | 151 |

On real workers, with TLS between them. They shared about four cores of a busy machine, so copying cost more than it would on a
fleet. Single runs unless listed, and every answer was right.

| Job and fault | No fault | With it | Ratio |
|---|---|---|---|
| Two rechunks of 2 GiB on 16 of 256 MiB; a loss every 5 s | 26 to 28 | 50; 40 with copies from the first loss | 1.9 |
| Two rechunks of 1.5 GiB on 5 of 160 MiB; lives of 20 to 120 s | 77 | 99 | 1.3 |
| A join and a shuffle of 2 GiB on 12 of 256 MiB; the same lives | 40 | 87 | 2.2 |
| Two rechunks of 2 GiB on 12; six disks drop to 3 MB/s | About 35 | 103, with 1,218 tasks run again | About 3 |

With no fault, alternate runs of the first job took 29, 26 and 26 s before, and 28, 26 and 27 s after. Nothing was copied.

## Wrong guesses

- **The first price of a block's copy** took its remaining life from its tasks' times. The simulator was content, but on real
  workers the job took 125 s. Stalls stretch that life, and the measured rate of a fetch fell from 450 MB/s to 20 as soon as copies
  ran. So copying stopped half way, and every loss stalled the job. The life is now divided by the share of time that stalls leave,
  and only the blocks that are not yet safe are charged for. That took 40 s, though on a less busy machine.
- **Copying from the first loss** sent a ninth of a join again after one crash. One loss is now put down to chance, though a worker
  that falls silent after it counts as the second.
- **Repairing only once a worker is given up** never ended with a loss every 2 s. Two machines were always dead, so some block had
  always lost both copies.
- **A silent holder was asked to vouch.** While that drop hung, the block seemed to have one copy, and gained another each cycle.
- **Second copies up to half of the disks**, as for checkpoints. With disks of four times one shuffle, they were dropped and made
  again in waves, and the night had not ended after 200 s. Now the blocks that are being read give way first, only the excess is
  dropped, and it takes 96 s.

## The store

A block goes to the store when no worker has room for its second copy, or when the last workers stop. It is fetched back whole if
there is room.

| Large night | Seconds |
|---|---|
| Lives of 20 to 120 s, and disks of 2.5 times one shuffle, with no store | Not in 400 |
| The same, with a store of 100 MB/s a machine | 100 |
| Every machine has 30 s of notice, and is replaced only afterwards | 98, with no task run again |

Eight real workers with notice put 1.6 GiB in a folder in 9 s, and their replacements ran nothing again.

A second machine comes first, since it can be read around a loss at once. A block in the store is wanted only when its holder has
been given up, and must then be fetched. At first an exchange also started only once workers held every block at one moment, which
was the old fault again.

### Reading it by range

A shuffle had to fit the fleet's disks. Now a full worker's blocks overflow into the store, and are read there.

| Who reads | Outcome |
|---|---|
| Each reader, for itself | Not built. Every reader would need every block's index, and only the whole object's checksum vouches for that |
| A *proxy* for each block, which directories name like a holder | Chosen. It reads the block through once, and then treats it as a spilled one at a made-up offset. Readers, checksums, packing and repair are unchanged |

A worker of 256 MiB has one request to its porter in flight. So reads that wait go together, up to 4 MiB, and the porter makes 16 of
their requests at once. A proxy that fails is passed over for 5 s, while the scheduler reads those objects for itself.

| Single runs, all right; before, each failed with `ClusterFull` | Seconds |
|---|---|
| Simulated: two shuffles of 4 GiB, on 8 workers that hold 2.2 GiB in all | 47 |
| 1.9 GiB on 4 real workers of 384 MiB with disks of 64 MiB, through a folder | 43, against 12 with room on the disks |
| Simulated: the large night on disks of 128 MiB; and with a fifth of the machines lost | 65 and 93, against 58 with room |
| 1.3 GiB on 3 of 448 MiB, through an S3 stand-in with 20 ms a request, all on four busy cores | 135 |

The last made 37,000 requests of 32 KiB, at about 3 ms of CPU each. Reading neighbouring outputs' sections together would divide that,
but a proxy has nowhere to keep them: its memory and disk are full. It was not built.

## Not waiting out a silence

A block with one copy was made again only once its holder had been given up, 3.2 s after it fell silent. Once machines keep being lost, it is
now made again at once (`rescue.remake_silent`). The silent copy stays on record, and unsent runs are called off if it is heard.

| Simulated seconds | Before | This alone | And the last shuffle's copies kept |
|---|---|---|---|
| Small; a loss every 5 s | 34.8 | 29.5 | |
| Large; lives of 20 to 120 s, the worst seed | 86.9 | 75.5 | |
| Two shuffles on 8 machines with disks of 4 times one; a loss every 6 s; four seeds | 48, not in 200, 90, 90 | 185, 35, 36, 72 | 42, 36, 36, 36 |

At first any silence did that. A simulated fleet whose workers were often late then made half of its sources again after one loss. So
it now takes two losses, more losses than false alarms in the last 30 s, and a minority that is silent.

The last row's test had passed by the luck of its seed. Blocks that were being read gave way for room at 65%, even those of the last
shuffle, from which nothing is made. With the first shuffle's lingering, they were never all copied. Now only blocks that feed a later
exchange give way. That alone, without remaking, took 84 and 90 s on the second and third seeds.

With disks of 2.5 times one shuffle, that night still does not end. Keeping second copies up to 68% or 90% did not help. The two
shuffles alone fill 78% of the seven older machines, and the second opens only when all its blocks exist at one moment.
Tasks also run on nearly full workers, and are refused only once their results are made. Steering those to the roomiest, and keeping
second copies off workers past 60 to 80% of their own capacity, ended one of nine runs. That is the reverted commit "Try keeping second
copies and refused tasks off the fullest workers". With random lives of 20 to 120 s, the same night ends in 53 to 83 s without it.

## A job that stands still

That night was traced again. The guess had been that the second exchange opens too late, but it did open, and its outputs then lacked
the next lost blocks. A loss takes 0.8 s to suspect, and nine blocks of each shuffle are then made in turn. A task that is refused for
want of room also tours the oldest and fullest workers, at a second each, while the newest is a third full.

| Try; none ended within 90 s | Seeds | Runs again, for each task | Paused worker-seconds |
|---|---|---|---|
| As it was | 1 | 1.4 | 78 |
| A refused task goes only to the roomiest | 4 | 1.0 to 1.7 | 42 to 58 |
| And no task is sent to a worker that it would take past 90% | 4 | 1.3 to 1.4 | 13 to 25 |
| Second copies only up to 60% or 70%, with and without those | 8 | 1.8 to 2.0 | 42 to 78 |

The second try ends the touring, but leaves only two or three workers to make everything. These were patches to a simulated run, and
were not committed.

So the job now fails, through `Setbacks`. That takes 20 losses from a crowded cluster with only redone work between them, and no new task
finished for ten minutes, or for as long as the job had run if that is longer. It never happens while one of its tasks runs for the first time.
The limits are long because luck does help: the night finished one more task after 36 s of standing still, and another after 84. It
ends with `ClusterFull` after 767 s.

This showed that a simulated night whose job failed was counted as one that had ended. It now raises.

## Room to make blocks again

A trace of each machine's fullness showed what the tries above had missed. For the 4 s that a lost machine is only silent, its room
counted beside its replacement's. So the cluster looked 65% full when it was 73%, and made second copies just as tasks needed the room.
Then it dropped them where they had just arrived, on the newest workers, and the oldest stayed over 90%.

| Simulated seconds, on disks of 900 MiB with a loss every 6 s | Seeds | Ended | In |
|---|---|---|---|
| As it was | 8 | 0 in 200 | |
| Every mix of: refused tasks to roomy workers, no lingering, and three pairs of limits | 48 | 0 in 120 | |
| Those, with copies dropped from the fullest holder | 48 | 4 in 120 | 109 to 120 |
| Only silent workers' room left out, at 78% or 72% | 8 | 0 in 120 | |
| That, dropping from the fullest, and 72% | 8 | 8 | 70 to 146 |
| And blocks moved from the fullest workers to the emptiest | 8 | 8 | 85 to 145 |
| The same at 78% | 8 | 6 in 200 | 103 to 182 |
| **No moves, but refused tasks to roomy workers** | 8 | 8 | 67 to 96 |

The moves are the commit "Try moving blocks to the newest workers while machines keep being lost". Letting the first shuffle's blocks go
as soon as the second's were made looked right, as it frees room to copy those. But one block lost before its copy then cost all 64.

| Other disks and losses, 8 seeds each | Before | After |
|---|---|---|
| 1,100 MiB | 78 to 188, and two not in 200 | 49 to 102 |
| 1,300 MiB | 41 to 48 | 36 to 54 |

Six real workers on four busy cores ran two shuffles of 768 MiB, with caps of 256 MiB and disks of 200. Each figure is of one run.

| A loss every | Before | After |
|---|---|---|
| 12 s, with the cores shared by both runs | 47 s | 47 s |
| 7 s | 63 s | 41 s; 33 s on disks of 800 MiB |
| 7 s, with the cores shared by both runs | Not in 266 s | Not in 266 s |

## Disks that slow down late

The guess was that small reads were not timed. They are now, with each range counted as at least 64 KiB. But the failing night's disks
had been named within 4 s, and its blocks were being made again. Half of those tasks went to the sick machines, since a regrouping
frees as much as it makes, and waited 30 s for room there. A slow disk's estimate now counts the room that a task needs to run at all.

| Simulated seconds; half the disks drop to 3 MB/s | No fault | Before | After |
|---|---|---|---|
| Large, early | 58 | 120 | 97 |
| Large, while the last shuffle is read | 58 | 151 | 117 |
| Two shuffles on 8 machines, late | 27 | Not in 70 | 46 |

At first small reads went into the disk's rate like any others. The simulator was content, but on twelve real workers with six slow
disks the rechunks took 84, 119, 140 and over 120 s. Sections of 16 KiB flattered a throttled disk four times, so verdicts came and
went. Now they change a rate only to show that it has fallen eight times. That took 71, 67 and 72 s, where the job takes about 35 with
no fault.

## The goals, measured

Times the clean run, with no notice, and with lost machines replaced. Every answer was right, and no worker passed its cap.

| Fault | Goal | Simulated large night | Real workers |
|---|---|---|---|
| Lives of 20 to 120 s | 2 | 1.2, 1.2, 1.4 | 1.6 |
| A fifth of the machines late, and the scheduler away for 4 to 5 s | 1.5 | 1.4 | 1.4 |
| One zone of three, late | 1.7 | 1.4 | 1.7, 1.6 |
| Half the disks crawl | 2.2 | 1.7 early, 2.0 late | About 2 |

The real job is a join and a shuffle, of 3.5 GiB together, on nine workers of 208 MiB with TLS between them. The last row is the
rechunks above. They shared four cores of a busy machine, so these single runs are rough. With no fault the join took 73 and 86 s,
and the last release 92 and 95. The scheduler was restarted, not replaced by a standby.

## What is left

- A task that is sent to a machine in the last moments before it vanishes waits 4 s. In traces, a stage's last task was sent to the
  oldest idle worker time after time, and that was the next to go.
- A first hop's blocks get no copies. That was tried, by taking their exception out of `exposure.of_blocks`. A simulated join of 576 GB
  on 72 workers, with a loss every 2 s, took 59 s with them and 33 without, against 17 with no loss. At half the size both took 21.
- Past 64 workers, second copies are spread over all of them, so a reader may need more links after a loss.
- A restarted scheduler forgets the losses.

## The rules in detail

### Second copies

From the second loss within an hour, each block is copied to another machine as it is made, if the
losses to be expected would cost more than the copies. A holder that is silent for a fifth of
`worker_timeout` (0.8 s) is then read around, and its blocks are copied again from their other
holders. The `safeguard` [policy](../docs/reference/memory.md#policies) makes these copies. After that second loss, blocks
that only it has are made again at once, unless their tasks have side effects, or would take the cluster longer than
`worker_timeout`. Runs that have not been sent are called off if it is heard again. Nothing is made
early while more silent workers are heard again than lost, as on overloaded machines. A scheduler
restart forgets the losses.

| The cluster's memory and disks are | Second copies |
|---|---|
| Under 65% full | Are kept of all needed blocks |
| 65 to 72% full | Are kept, but not of blocks from which a later shuffle's are being made |
| Fuller | Are dropped, from the fuller holder |

A block that has no room for one goes to [the store](../docs/guides/store.md) instead, if there is one. So do the
blocks of workers that stop with no other to take them. With
no store, shuffles in a row need about four times the room of one to outlast constant losses at little cost. Silent workers' room is not counted.
