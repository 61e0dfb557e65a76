# Where tasks run

## The problem

The nightly job pairs each part with its neighbour, and nearly every task takes a hot table. If
tasks follow their largest input, they all go to the table's holder. If roots are dealt out one at a
time, every neighbour is on another worker: Dask copies 35 to 50 GiB for `nightly --part-mib 8` at
64 nodes, where the tables alone are 3.

## What we chose

- **Hot inputs don't attract tasks.** A result is hot when 48 tasks become ready on it together, or
  when its uses dwarf both the workers and its own siblings. Counting uses alone was rejected on
  paper: each partition of a 100-round fit would be hot, and its tasks would wander.
- **Workers take runs of up to 48 neighbouring roots.** That job then copies 4.4 to 4.6 GiB.
- **Growth moves; old results stay.** A chain whose worker is 60% full continues on an idle one.
  `storm` at 64 nodes spills nothing and sends 0.3 GiB.

## Stealing on real machines

The first stealing (`first-cluster`) let each idle worker judge its own move at the measured rate.
On 25 machines of 40 nodes, 1,000 thieves each found it worthwhile to cross the same few links. One
slow machine sent 13 GiB where most sent 6, and the job ended in a tail of over 10 s.

Now thieves look on their own machine first, and each move between machines is booked against both
links at half their rate (`474f0ca`). One run each, at 1,000 nodes and a 50 ms pace:

| Job | Each for itself | Booked |
|---|---|---|
| `nightly --part-mib 8` | about 65 s (read off counters), 102 GiB copied | 56.5 s, 104 GiB |
| `storm` | 21.6 s, 36 GiB | 17.5 s, 52 GiB |

The second run also had the crowd queue and paced intake of
[scheduler-shape.md](scheduler-shape.md), and machines vary between runs, so this is weak evidence
for the stealing alone. Bytes copied did not fall, against our guess. We take it that cheap copies
within a machine replaced the dear ones, but the counter does not tell them apart.

## What failed

- **Giving away a paused worker's backlog.** With 3 MiB/s disks, equally full peers spilled 0.8 GB
  more to take inputs that had been in memory at home. A worker that is only waiting for its disk
  now keeps its backlog, and idle workers steal from it if that pays.
- **Ignoring hot inputs when choosing among holders.** With several competing hot keys, bytes moved
  were 1.34 to 1.70 times farthest-next-use. We suspected eviction, but it was this: 1.08 to 1.22
  after `05a10e0`.

## Results of several GB

A result is copied once into shared memory, and fresh shared pages cost 0.8 s a GiB on one core.
Dask keeps the object where it was made, and pays nothing. Writing 2 GiB: `pwrite` 1.6 to 1.9 s on
one thread or four (it locks the file), and a mapped copy 2.5 s on one and 1.0 on four. Huge pages
were refused for shared memory. So the worker now makes the pages of a large range on four threads
while it is being filled. That brought `real-size` level with Dask, not to twice its speed: that
would need tasks to allocate their results in the arena, through a native allocator.
