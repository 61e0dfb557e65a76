# Moving results to idle workers, or spilling them

A worker that fills up while others are empty can write to its disk or send results away. Neither
is always faster: disks and links each vary more than twentyfold between machines.

`benchmarks/tradeoffs.py moving` simulates three sides on 16 nodes of 256 MiB. **Never move** leaves
out the `relieve` policy. **Always move** is `AlwaysMove` in `benchmarks/policies.py` (commit
`fcbe26b`). **By rates** moves unless the worker's disk has measured over twice as fast as the
network, since a spill costs a write and a read.

In both workloads, 4 nodes are made to produce 400 MiB each, which is then read twice: by any node
in `lopsided`, and only by its maker in `tied`. Seconds (MiB spilled), median of 3 seeds:

| Workload | Disk, link MB/s | Never move | Always move | By rates |
|---|---|---|---|---|
| `lopsided` | 50, 100 | 14.1 (928) | 8.9 (248) | 8.9 (248) |
| | 50, 1250 | 13.7 (900) | 7.7 (12) | 7.7 (12) |
| | 500, 1250 | 8.6 (884) | 7.7 (12) | 7.7 (12) |
| | 500, 100 | 9.4 (900) | 8.8 (272) | 9.5 (764) |
| | 2000, 20 | 19.4 (1,056) | 18.8 (788) | 12.8 (872) |
| `tied` | 50, 100 | 20.3 (1,008) | 18.2 (260) | 18.2 (260) |
| | 50, 1250 | 20.3 (1,008) | 15.5 (116) | 15.5 (116) |
| | 500, 1250 | 15.1 (1,008) | 15.1 (116) | 15.1 (116) |
| | 500, 100 | 15.1 (1,008) | 17.5 (236) | 16.2 (1,372) |
| | 2000, 20 | 15.1 (1,008) | 34.4 (808) | 21.8 (1,420) |
| Sum | | 151.1 | 152.6 | 133.4 |

On 8 real nodes (`benchmarks/tradeoffs_processes.py lopsided`, a busy AMD EPYC virtual machine), two
runs took 8.4 and 8.8 s and spilled 8 and 76 MiB by rates. Never moving took 12.9 and 10.3 s and
spilled 472 and 476 MiB.

By rates is the default. Its worst case is 1.4 times the best side's; never moving reaches 1.8, and
always moving 2.3. It loses where a link is very slow and not yet measured: the first moves are made
on an assumed 500 MB/s, and `tied` must fetch them back. Assuming a fast disk until one is measured
did not help, for that reason.

## What moving does not fix

`storm` was expected to need it, and does not. With or without `relieve`, at every rate above and on
16 real nodes (7.4 s either way), it spills nothing. Placement sends a chain's next task to an
emptier worker long before there is anything to move.

## The policy's own cost

`relieve` first looked at the 64 newest results of every full worker in every cycle, and overran its
40 ms on 1,000 nodes. It now takes 128 workers a cycle, in turn. `spread` likewise seeds one result
a cycle, and `safeguard` skips quick tasks unseen. The longest of 20 cycles at 2,000 workers, in ms
(`benchmarks/policies_cost.py`):

| State | Before | After |
|---|---|---|
| Half the workers full | 48.9 | 5.1 |
| All but one full, of results too small to move | 127.1 | 6.6 |
| 32 hot results on every worker | 54.1 | 6.8 |
| 32 new hot results | 14.5 | 17.5 |
| 20,000 tasks finished since the last cycle | 18.8 | 2.0 |
