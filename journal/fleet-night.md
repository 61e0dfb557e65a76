# A night at the fleet's real size

Real nodes of 256 MiB can't show what 2 GB copies and 40 TB of kept data do to 2,000 workers. So
`python -m simulator.fleet` runs that night on the real state machines, and checks the promises
after every step. It takes 14 minutes of one AMD EPYC core, and 3.3 GB.

- **Graph.** `nightly`, fused and ordered by the client's own code: 3 million tasks of 10 to 20 s, a
  table and a model of 2 GB each, and parts of 137 MB, all kept until the model is fitted.
- **Workers.** 16 GB and 4 slots, each on its own machine with a 500 MB/s disk and a 10 Gbit/s link.
- **Faults.** 100 strike single workers, for up to 10 minutes: crashes, silent crashes, freezes, cuts,
  resets, killed task processes, SIGTERM, and slow or corrupt disks. A rack of 20 loses power, and
  the scheduler is down for 30 s.

Beside it, `--policy trim-to-one` drops every copy of a hot result that no task on its worker takes,
every 2 s, and trusts the count of holders instead of asking one. One seed each:

| | Aim | Default | Trim to one |
|---|---|---|---|
| Broken promises | 0 | 0 | 0 |
| Copied | | 10.9 TB | 19.3 TB |
| Of that, refetched after a drop | under 1% | **0.05%** | 44.4% |
| Time that slots with work were held up | under 2% | **0.57%** | 0.57% |
| Night (the floor is 5,625 s) | | 6,108 s, 1.086 times | 6,136 s, 1.091 times |
| Spilled | | 28.7 TB | 27.1 TB |
| Tasks redone after faults | | 16,528 | 16,538 |

A slot is held up while its worker is paused, or while a task that its worker was sent waits for
memory, a disk or a copy. Nearly all of the 0.57% is waiting for inputs; pauses and memory round to
0.00%. A slot with nothing sent to it counts only in the night's length.

The floor has every slot busy throughout. The graph's longest path takes 466 s, and on 150 workers
most idle time was on that path: the two trees of totals, and making the table and the model.

## What the comparison does not show

Trimming was expected to lengthen the night. It hardly does, and in an earlier pair of runs it was
80 s shorter. One graph keeps a task that takes the table queued on nearly every worker, so copies
go at the barrier and the outage, and 10 Gbit/s links soon bring them back. Its cost here is 8.6 TB
of traffic. Bursts hurt far more: see [eager-or-on-demand-drops.md](eager-or-on-demand-drops.md).

Nor did trusting the count lose anything, since no fault here takes most holders at once. That case
is in `tests/scenarios/test_holders.py`, and `tests/sim/test_catches.py` shows the count losing it.

## What is coarsened

Every message, task, copy and disk write is simulated. Only periodic events are slower.

| | Real | Here |
|---|---|---|
| Heartbeat | 0.5 s | 15 s |
| Silence before a worker is worked around | 4 s | 30 s |
| Longest wait for workers after a restart | 10 s | 60 s |
| Policy cycle | 0.25 s | 1 s |
| Scheduler's tick | 0.025 s | 0.25 s |
| Worker's tick | 0.1 s | 0.25 s while paused or short of memory, or else at its next event after 5 s |

So faults are noticed later than they would be. On the other side, the scheduler's CPU time is not
modelled beyond turns of 20 ms, and the network has no shared core that could fill up.

## A second seed

Seed 2, after writing ahead was bounded, 132 faults: no broken
promise, 0.00% of 12.2 TB refetched, slots held up 0.57% of the time, 1.091 times the floor.

## A join of 40 TB

`python -m simulator.fleet_join` joins 266,667 partitions of 133 MB to 33,333 on the same workers,
without faults. The client's own code plans the two hops. A slot cuts, regroups or joins 600 MB a
second. Each section is read from four of its holders in turn, which stand in for its 400 or so.
The run takes 22 minutes of one core.

| | Seconds |
|---|---|
| Links' floor: 20 GB into each worker | 16 |
| Disks' floor: the 4 GB that no memory holds, written and read | 16 |
| Slots' floor | 25 |
| What was really written and read, 10.3 and 10.0 GB a worker | 41 |
| **The join** | **55.6** |

The aim was 1.5 times the floor of disks and links. That is missed: it is 1.7 times their sum, and
3.5 times either. Only about 12 of a worker's 16 GB are room for results, writing ahead plans for
four fifths of that, and no block can go until its exchange's last output is made. Planning for 97%
of the room wrote 3% less on 70 workers, and took 50 s against 48.

The first run stood still for most of its time. Each of an exchange's 2,000 results was charged for
all 4,000 of its inputs when it was released, so a turn released five, and full workers waited for
blocks that nothing needed.

The scheduler's CPU is not modelled, and here it may matter: it sends 150,000 directories of up to
4,000 blocks, about 12 GB.
