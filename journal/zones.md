# Zones

## The problem

Twelve machines were in three zones, and nothing knew it. A third of 60 results with two copies had both in one zone, and were lost
with it. A table of 32 MiB, sent to 18 workers, put 352 to 512 MiB between zones, where 64 would do. Nine jurors at random have
their majority in one zone of three 14% of the time, and its loss then holds its tasks for 300 s.

## The design

Every rule that said "on two machines" now says "in two *domains*" (`core/state/domains.py`). With fewer than two named zones, a
domain is a machine, and the simulator's runs are the same to the step.

| Choice | Why |
|---|---|
| A zone with over three quarters of the workers is not a domain for the policies' copies | Spot capacity is often lopsided. With nine machines and one, every block's second copy would go to one disk, and then none would be made. This was reasoned, and not measured |
| A user's `replicate` leaves even such a zone | It is a promise. A zone whose emptiest worker has declined goes last, so the order still ends |
| Orders keep a heap for each zone | The one heap was searched 128 deep for another machine. A zone that has just been replaced has all the emptiest workers |
| Checkpoints are still priced by one machine's loss | The rate of losses is that of machines |
| No zone has more than half of the jury | Half is enough to fence. So two equal zones have four seats each. Of two unequal ones [the larger has five](bugs/losing-the-small-zone-kills-the-large-zones-tasks.md) |
| In a broadcast, a machine has one more place, for another zone | A chain has one free place, at its tail, so receivers would cross back and forth in the order in which they asked. To splice a newcomer into its own zone's stretch would stall all behind it, as it starts from no bytes |
| Each zone has its own directory of an exchange | With two copies of each block in three zones, a third of the bytes cross, not two thirds. Reviews cost the scheduler once for each zone |
| The scheduler counts bytes between zones | It has each holder's sums by section already, so workers report nothing more |

Sites and teams are cut from a list that is sorted by zone, so at most one straddles each border. They are not cut exactly there.

## The rules in detail

### Each rule

Nothing changes until two zones are named. A worker that names none counts as a zone of one machine
for second copies, though it may really be in one of the others.

| What | With zones |
|---|---|
| `replicate` and `scatter` | Each copy goes to the zone that has fewest. They return with copies in two zones, unless no worker of a second zone takes one. A copy is then added there later. No policy or `rebalance` drops the only copy in a second zone |
| The [`safeguard` policy's](../docs/reference/memory.md#policies) copies: checkpoints, blocks, and hot, costly or small held results | Go to another zone. In a zone that has over three quarters of the workers they go to any other machine, as the rest could not hold them |
| The [quorum for leases](../docs/reference/promises.md#leases) | Has its seats from each zone in turn, and at most half in one, so a lost zone's tasks start again after `worker_timeout`. A zone that would have over three quarters of the nine seats keeps them, and the larger of just two zones has a majority |
| A hot result of 2 MiB or more | Enters each zone once. A machine may then send it to two others at once, so that takes up to twice as long as one copy |
| Any other copy | Comes from the worker's own zone, if that has one |
| A shuffle | Reads each block in the reader's zone, if it has a copy there. Parts of an array, and the first of a wide shuffle's two hops, keep to neighbouring machines of one zone where they can |

A shuffle's blocks have one copy until [losses are seen](outliving-machines.md#second-copies). So with
three zones, two thirds of its bytes cross between them.

A job's report and `slackwater status` show them once there are any. The metric is
`slackwater_between_zones_bytes_total`. They count results that workers copy from each other, and
shuffles' sections, before compression. They leave out what clients, the scheduler and the store send.
Where a shuffle reads second copies, its share is estimated from the number of blocks.
