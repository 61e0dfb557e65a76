# The first working cluster

Commit `5c31760`. Later versions are measured against it.

The problem was to get a real cluster running without having to replace its bones later. So the
protocol came first, then the two state machines, and only then the processes that drive them.

## Figures

The benchmark jobs, on a 32-core AMD EPYC virtual machine with 128 GiB, nodes of 256 MiB, one run each.
They were taken on the commit's parent, which differs by mapping inputs from 12 MiB rather than 4.
Every answer was right and no node passed its cap. Other work was running, and its traffic is in
the bytes sent.

| Job | Nodes | Seconds | Peak MiB | Written MiB | Sent MiB | Page cache growth MiB |
|---|---|---|---|---|---|---|
| `nightly` | 4 | 2.3 | 234 | 805 | 223 | 2 |
| `nightly` | 16 | 3.4 | 237 | 3,213 | 1,066 | 12 |
| `nightly` | 64 | 14.8 | 248 | 12,794 | 4,875 | 52 |
| `nightly --keep-mib 96` | 64 | 3.3 | 214 | 10 | 3,686 | 14 |
| `nightly --keep-mib 768` | 16 | 9.6 | 241 | 10,710 | 1,126 | 30 |
| `nightly --part-mib 8`, 50 ms | 64 | 23.2 | 246 | 17,226 | 5,085 | 431 |
| `storm`, 50 ms | 64 | 7.5 | 162 | 0 | 299 | 4 |
| `waves`, 50 ms | 64 | 27.9 | 91 | 0 | 2,028 | 580 |

The commit itself, three runs on a quiet machine of the same kind: `nightly` at 16 nodes took 4.2, 4.2
and 4.7 s, and `nightly --part-mib 8` at 64 nodes and 50 ms took 23.9, 26.6 and 26.7 s.

## What it got wrong

It was fast and right without faults, and that hid a good deal. The simulator and the fault
harness, written afterwards, found about thirty faults in it. Two could silently mix generations
after a scheduler crash, one corrupted the arena, and one lost an accepted job.
[generations-and-recovery.md](generations-and-recovery.md) has them.
