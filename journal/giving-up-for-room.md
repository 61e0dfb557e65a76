# When a job is given up for want of room

Three tests at the limits got this wrong in three ways: too soon, too late, and for the wrong user.

## Too soon: an estimate of a shuffle

The scheduler scaled a shuffle's first blocks to all partitions, once they took 40% of the room. A
filter on dates made 940 MiB look like 4,200, and the job was refused on every try.

- **Sampling partitions from all over** would make the estimate better, but it needs the blocks in
  another order, and one large partition still misleads it. Not tried.
- **Dropping the estimate** loses the message that says how much room the job needs. Not tried.
- **Chosen:** believe it only once the job holds 90% of the room, where its tasks would be held back
  anyway. A shuffle that is too large fills the cluster for about twice as long before it fails.

## Too late: machines that keep being replaced

With a loss every 8 s, a job of twice the room still waited after 105 s.

- **Bounding the wait for absent workers** from the shortage's start failed. Each replacement let
  some tasks finish, and any finished task began the shortage anew.
- **Chosen:** keep that clock, and add one that only a net gain resets: fewer unfinished tasks than
  before, or room that is being freed. It allows `full_timeout` plus `holder_timeout`. The job then
  failed after 48 s, against 38 s with one loss.

A cluster that stays 90% full, and spends longer than that only making lost results again, now
fails its largest job. Before, it might have scraped through.

## For the wrong user: a shared disk

Six workers each reported their one disk as their own. One user took 95% of it, and now takes
4,040 MiB of about 5,000.

- **Equal parts** would undercount a disk whose workers have different `spill_limit`s.
- **Chosen:** scale every worker's room by one factor, so that the sum is the free space. That is
  worked out once a second, and a heartbeat only applies it. It has three more numbers.
