# When to drop a spare copy

Dask trims copies every 2 s, and fetches the same table about six times a node in `waves`. The case
for trimming is that memory is then free before anything has to wait for it. The sides:

- **On demand**, the default. A worker offers a copy when it needs the space.
- **When demand ends**: all copies but one go as soon as no task waits for the result.
- **When unused**: a copy goes as soon as no task on its own node takes it.
- **Never**: without the `drop` policy, so spare copies are spilled like anything else.

The eager two lost. They are a user's policies of a few lines in `benchmarks/policies.py` (commit
`5bab877`), run on top of the defaults.

## Real processes

Nodes of 256 MiB on a busy AMD EPYC virtual machine, in a network namespace of their own. One or two
runs each, and three of the default in `hot-keys`. This was before the placement fix below.

| Workload | On demand | When demand ends | When unused | Never |
|---|---|---|---|---|
| `waves`, 16 nodes: tables copied a node | 0.94 | 5.64 | | |
| `hot-keys`, 16 nodes: MiB moved | 9,242 | 21,551 | 26,143 | |
| `hot-keys`: seconds | 24.3 | 26.0 | 25.7 | |
| `quiet_table`, 8 nodes: MiB spilled | 96 | 96 | | 802 |

## Simulated

`benchmarks/tradeoffs.py drops`: 16 nodes, median of 3 seeds. Seconds (MiB copied, spilled and read
back together).

| Workload | Disk, link MB/s | On demand | When demand ends | When unused | Never |
|---|---|---|---|---|---|
| `waves` | 500, 1250 | 32.6 (480) | 33.1 (4,576) | 33.1 (4,576) | 32.6 (480) |
| `waves` | 2000, 100 | 33.8 (480) | 39.6 (3,968) | 39.6 (4,000) | 33.8 (480) |
| `hot_keys` | 500, 1250 | 23.2 (10,080) | 23.8 (25,056) | 24.0 (28,224) | 23.2 (12,576) |
| `hot_keys` | 2000, 100 | 35.1 (11,840) | 47.6 (24,512) | 58.7 (30,656) | 32.0 (12,480) |
| `quiet_table` | 500, 1250 | 9.8 (1,536) | 9.9 (1,948) | 9.9 (1,948) | 9.8 (2,976) |

`quiet_table` was written to favour eagerness: a large table on every node goes quiet, and other
data then needs the room. Eagerness gains nothing even there. A drop takes two round trips and
starts at the spill threshold, so a task seldom waits for it.

Never dropping wins when links are slow and disks fast. So a hot result that a node has dropped
before is now spilled there instead, if the rates favour it. That took `hot_keys` from 38.9 s to 35.1.

When every holder was pressed at once, 5 of 16 copies were spilled instead of one: vouchers had
dropped their own copies before their answers were used. Such a drop now asks another holder.

## Hot keys that don't all fit

The aim for `slackwater bench hot-keys` is at most 1.5 times the bytes that farthest-next-use eviction
would load on the same trace, and a quarter of Dask's. On 16 real nodes:

| | Runs | MiB copied and read back | Times farthest-next-use |
|---|---|---|---|
| Dask | 2 | 93,840 to 109,009 | 6.6 to 7.2 |
| At first | 11 | 7,711 to 10,783 | 1.34 to 1.70 |
| With hot inputs counted in placement | 6 | 5,718 to 8,250 | 1.08 to 1.22 |

Eviction was the suspect, and was innocent. In the simulator, ranking copies by frequency left the
ratio at 1.6, as did every change to how workers choose among queues of tasks. The cause was tasks
that take one hot table and one less popular. They went to any holder of the second, whether or not
it had the first. Preferring the holder that lacks the fewest bytes gave 1.17.
