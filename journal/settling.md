# Letting users settle on workers

## The problem

Six users, each mapping over a table of 24 MiB, made 64 nodes of 128 MiB copy 28 GiB and read back 63
in a minute, with no fault. The same work from one client copied 5. A worker chose among one client's
lanes by what it held, but chose the client by tasks out alone.

## The design

Fairness at each moment and locality can't both be had, so fairness is measured over time. Once a cycle,
each client that has waiting tasks is credited with its share and charged for what it has out. A worker
serves the one that is owed most, less a price if its inputs are not in memory there. All of this is
skipped unless several clients wait, and their hot results pass 60% of a worker's room.

| Option | Outcome |
|---|---|
| Deal workers out to users | Not built. With more users than workers it needs time slices anyway, and tasks that are tied to partitions can't follow the deal |
| A price, and an account for each client | Chosen. A worker that changes pledges the price against that account, so that all don't change at once |

## Figures

`python -m benchmarks.thrash`, in the simulator, with nodes of 128 MiB and tasks of 0.2 s. Cells are
MiB copied / of those, refetched. Every time was within 1% of one client's, before and after, as the
simulator's links are not the limit here.

| Scenario | Before | Accounts | And short runs | Final | One client, before |
|---|---|---|---|---|---|
| 4 users, 16 nodes | 2,232 / 792 | 1,320 / 96 | 1,056 / 0 | 1,056 / 0 | 936 / 0 |
| 6 users, 64 nodes | 23,832 / 14,808 | 7,560 / 960 | 5,520 / 48 | 5,520 / 48 | 4,368 / 0 |
| 100 users, Zipf sizes | 18,229 / 5,427 | 827 / 0 | 1,235 / 0 | 1,155 / 0 | 3,363 / 0 |
| 100 users, Zipf work | 31,032 / 8,880 | 5,376 / 0 | 6,144 / 12 | 6,144 / 12 | 3,852 / 12 |
| 100 users, both | 9,580 / 1,817 | 2,149 / 0 | 2,305 / 0 | 2,331 / 0 | 3,031 / 0 |
| 6 users whose tasks also take partitions | 4,702 / 2,496 | 2,899 / 696 | 2,926 / 720 | 2,926 / 720 | 2,470 / 265 |
| 40 tables that don't fit in 8 nodes | 9,480 / 4,176 | 3,408 / 288 | 4,200 / 696 | 6,672 / 2,112 | 1,152 / 0 |

On real processes, the first row copied 1,080 MiB, refetched 24 and read nothing back, in 31 s for 30 s of work.

With Zipf sizes, the user who got least in any 5 s had 81% of the mean, and the mean distance from it was 6%.
Before, those were 0 and 38%: with more users than slots, most had no task out, and the tie starved some.

## What went wrong on the way

- Runs of 48 neighbours put all of a small user's tasks on one worker. They are now half a second long while clients settle.
- A worker is asked for its next client even when its window is full. Each such look pledged again, up to 500 s. It now remembers what it changed for.
- I took a user who got nothing for 13 s to be priced out, and capped the price. That changed only the last row, where it buys fairness with copies.
  The user had had a head start, and was repaying it. A debt is now capped at 2 s of the share.
- Counting a dropped table ten times in the estimate, to stop refetches at a job's tail, saved 48 MiB in one row and 190 in another. It was left out.

## One job

A job with 64 tables of 16 MiB on 16 nodes, taken in any order, hardly refetches: 0 to 3%. One whose tasks each take two of 16 tables has 136
lanes, of which a worker compared only the first 16. It copied 6,624 MiB and refetched 3,168. When lanes are long enough to pay for it, a worker now
searches up to 256: 2,352 and 176, or 7%. Preferring the lane with the fewest missing bytes gave 2,176 and 80, but moved
1.41 times what foresight would in the test of hot keys, whose limit is 1.35.

## What is left

- Tasks that are tied to partitions make every worker load every table, and again when it steals at the end. One client refetches 11% there too.
- A user with under 48 tasks has no hot table, so its tasks stay on one worker while no other is idle. With Zipf work, such users got as little as 7% of the mean, once the mean was many workers.
- A client with a hot table and over 8 tasks gets no urgent first turn while clients settle.

## The rules in detail

### Hot results

A result is *hot* once 48 or more tasks want it, or more than 8 workers hold it. For one partition
of a collection, it takes 16 uses for each other partition. Tasks are normally sent to their inputs,
but a hot input is copied to its tasks. A task that has waited a second for one goes to an idle
worker that has it.

Workers prefer tasks whose hot inputs they already hold, so hot results that compete for memory
settle on different workers. When several clients' hot results pass 60% of a worker's memory,
clients settle on workers too, and their shares are then fair over seconds, not at each moment. If
the results don't fit in the whole cluster, workers take turns with them, and spend about a
twentieth of their time copying.
