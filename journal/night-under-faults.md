# The night under faults, with the rules for second runs

The rules for [finished work](finished-work.md), [held results](held-results.md) and
[leases](truces.md) touch every task. Two questions followed: do they slow the main job, and does it
still end rightly when many nodes fail under load?

## With no fault

The nightly job on 64 nodes of 256 MiB, on one otherwise idle machine of 32 cores, alternating with
0.4. Every answer was right, and no node passed its cap.

| | 0.4 | With the rules |
|---|---|---|
| Nightly, s | 17.6, 16.8, 16.6 | 15.8, 16.8, 17.0 |
| One task, ms | 2.5, 2.3, 2.6 | 2.2, 2.7, 2.6 |
| `map` of 50,000, s | 3.2, 3.5, 3.5 | 3.4, 3.5, 3.5 |

## With faults

200 nodes of 256 MiB on 20 loopback addresses, keeping 300 MiB each: 617,150 tasks of at least 20 ms.
Six faults came 8 s apart, in a seeded order. Twenty workers were killed and restarted, frozen for
10 s, or cut off for 10 s. The scheduler was killed for 5 s, frozen for 10 s, or cut off from every
worker for 10 s. Memory was sampled from outside. The machine was overloaded, with a load of 90 to 160
on 32 cores, so the times say little.

| Commit | Seconds | Answer | Fullest node | Workers given up |
|---|---|---|---|---|
| f737a31c | 142 | Right | 248 MiB | The 60 that were struck |
| baa5b136, with the board and the native table; load 50 to 85 | 112 | Right | 243 MiB | The 60 that were struck |

The guess was that a lease which now kills its run would kill healthy ones on so busy a machine. No
healthy worker was given up. Runs that a worker started again by itself were not counted.
