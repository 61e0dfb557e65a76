# The client's share of a task

With the scheduler's table native, the client was next. Encoding cost 8 to 17 µs for each scheduled
task, and a graph of three million waited 8.6 s for its first batch. Unless a figure says otherwise
it is CPU time from one run on a busy machine, where the same run varies by half.

## Moulds

Profiles of the encoder were flat: about forty Python calls a task.

| Design | Outcome |
|---|---|
| The encoder in C | Not built. Subgraphs, literals, loans and class news would all exist twice, or call back |
| A batch that states a group's payload once | Not built. It changes stored batches, and the scheduler already keeps payloads as differences |
| **Moulds** (`graph/moulds.py`) | Python encodes one task of each shape with blanks. C only finds that another has the same shape, and pickles its names and plain arguments into the gaps |

Encoding a million tasks of the night went from 7.7 s to 1.5, and an array of 186,000 from 2.6 s to
0.4. About a seventh of the old time was asking pandas for an option once a task. A test runs random
graphs and calls with moulds and without, and compares what every payload loads as. It found one
difference, a future that is given twice, where the encoder now takes the simpler form.

A task that has an object of its own, such as a block's seed or `block_info`, has no mould. Nor has a
bag's partition, or a task that Dask has fused.

## Before the first task

| Change | Gain by itself |
|---|---|
| The walk that orders a graph, and passes over its edges, in C | A million tasks: 2.9 s became 0.8 |
| Tuples become tasks in C | About 4 µs a task more than for `Task`s, and now 1.4 |
| The lists of a large graph's keys and nodes go straight to the collector's oldest generation | 0.4 s for three million, by a profile |

On 32 quiet cores the night's 3.09 million tasks have their first batch after 1.5 s, and their last
after 6.5.

## Every way of building a graph

`python -m benchmarks.client_cost --sizes 2000 20000`, in µs a task from the call to the last batch,
at each size. Dask's figures include its scheduler's ordering.

| Job | 0.4 | Now | dask.distributed |
|---|---|---|---|
| A dict of `Task`s | 13, 12 | 5.5, 2.7 | 73, 110 |
| A dict of tuples | 19, 18 | 5.3, 4.9 | 67, 108 |
| Delayed calls, summed | 14, 13 | 16, 6 | 59, 319 |
| Delayed calls, all outputs | 35, 68 | 9, 30 | 390, 1,613 |
| `dask.persist` of delayed calls | 189, 441 | 47, 60 | 291, 1,999 |
| The same, in a dict | 142, 397 | 36, 68 | 530, 2,046 |
| Many small arrays, persisted | 50, 53 | 45, 60 | 47, 128 |
| Many small arrays, computed | 100, 96 | 82, 96 | 108, 269 |
| A bag | 89, 89 | 82, 88 | 109, 205 |
| An array's sum | 17, 15 | 15, 10 | 101, 172 |
| A random array's sum | 91, 82 | 80, 70 | 167, 244 |
| An overlap and a model | 36, 41 | 16, 20 | 161, 295 |
| A frame's group-by | 46, 25 | 42, 33 | 89, 175 |
| `map` | 12, 11 | 4.6, 4.3 | 53, 83 |
| `submit` in a loop | 82, 149 | 65, 81 | 208, 197 |

`persist` was quadratic in Dask's `repack`. We first blamed the `order` that it runs, and leaving that
out gained little: each of its tasks copies the set of every key, to check that it has its inputs.
Asking a delayed value whether it is a collection also made a new delayed value, at 15 µs.

What still grows with size is, we think, the collector's walks over the user's objects. Bags, frames and many
small arrays spend most of their time in Dask's optimisers, which are unchanged.

## What limits the rest

On 32 quiet cores, with the scheduler's table and the workers' board too:

| Work | Before | Now | Limit |
|---|---|---|---|
| `map` of 100,000 and its `gather`, on 16 slots | Frisky: 5.6 s | 1.6 s | The client has 0.9 s of it, on one core |
| An array of 186,000 small tasks, on 32 slots | 10.6 s | 5.0 to 5.2 s | The client uses 1.6 s, down from 5.1. It imports and builds for 0.9 s, and the slots are then busy throughout, at first importing `dask.array` themselves |
| One `submit` and its result, on 16 slots | Frisky: 0.65 ms | 2.3 ms | The client has 0.53 ms. A `submit` that takes 70 µs in a loop takes several times that on a core that has just woken, and the profile is flat |
