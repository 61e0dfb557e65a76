# Sending a large graph

On real machines the night's first task came about 6 s after the call, for 3.1 million tasks. The goal
was 3 s. For [an array of small blocks](many-small-blocks.md) the client worked for about 9 s of a
job's 17, whose goal was 10. **Neither has been run on those machines since, and neither goal is likely
to be met by these changes alone:** the first batch is only about a fifth sooner.

These are CPU seconds of the calling thread, with batches encoded and dropped. The old and new code ran
side by side or in turn, on a busy machine.

| Job | Runs | First batch, before | Now | Last batch, before | Now | New MiB, before | Now |
|---|---|---|---|---|---|---|---|
| The night, 3.1 million tasks | 8 | 1.4 to 2.0 | 1.0 to 1.8 | 4.6 to 6.8 | 2.7 to 4.2 | 665 | 515 |
| The night, 6.2 million | 2 | 3.6, 3.7 | 2.5, 3.2 | 10.6, 11.7 | 6.6, 8.2 | 1,315 | 1,080 |
| 172,032 small blocks, from building them | 6 | 2.3 to 3.4 | 2.0 to 2.8 | 3.7 to 5.0 | 2.6 to 3.9 | 770 | 700 |

`python -m benchmarks.client_cost --sizes 100000`, in µs a task to the last batch; medians of three:

| | `tasks` | `tuples` | `irregular` | `array` | `overlap` | `delayed` | `bag` | `frame` | `mapped` |
|---|---|---|---|---|---|---|---|---|---|
| Before | 1.8 | 3.0 | 7.3 | 3.9 | 6.0 | 9.8 | 69 | 21 | 6.4 |
| Now | 1.2 | 2.1 | 4.4 | 2.6 | 3.7 | 11.4 | 69 | 19 | 6.8 |

Eight more runs of `delayed` gave 7.7 before and 7.1 now. Bags and frames spend their time in Dask's
optimisers. A graph of three tasks takes 0.8 ms either way.

For 98 graphs, 80 of them random, the payloads were the same bytes before and after. So were the
order, inputs and options, except in three jobs that also differ between two runs of the old code.

## What each change gained

Gains are for 3.1 million tasks unless they say otherwise. Most are from profiles, so they are rough.

| Change | Gain by itself |
|---|---|
| A reference that has the very key of a recent node needs no look-up, and objects are fetched into the cache by stages | Numbering was 44% of the time to the first batch, and became 24% |
| Passes over edges keep their numbers narrow, and sort only when they must | Not timed alone. With the row above, 0.3 to 0.7 s |
| Culling a plain graph is native, and so always exact | An irregular graph's first batch: 2.2 µs a task became 1.0 |
| Arrays are let go sooner | 100 MiB |
| C casts a whole run of tasks from their moulds | Most of the gain after the first batch: about 1 µs a scheduled task |
| The collector never sees a cast task's lists | No full collection came while sending. One had taken 3.8 s in a night, and 0.4 s in every run of small blocks |
| The array that a delayed call takes is culled once | About 0.2 s for small blocks |
| Made tasks are freed after the last batch | About 0.3 s for small blocks, which had come after the result |

## What lost

| Design | Outcome |
|---|---|
| Made tasks with no sets of their dependencies | 170 MiB less for small blocks, and no time that we could measure. It would need a further patch of Dask |
| Python's objects from `malloc`, in huge pages | 2.3 to 3.7 s to the first batch, against 2.1 to 2.8 |
| Sorting a layer's keys, and then dropping repeats (f0e0ebbd) | Slower for a matrix product, whose keys repeat 50 times, and no clear gain elsewhere |
| Sending before the whole graph is read | Not built. A task's uses, its chain and its place in the order depend on tasks that are not yet read, and an unsound graph would have begun before it was refused |

We guessed that encoding starved the thread that sends, above all with TLS. It does not: the first batch is
acknowledged within 0.2 s.

## What limits the rest

- **The night's first batch.** Every task must be read once: about eight cache lines, or 1.5 GB in all,
  which would take 0.15 s at 10 GB/s. But each object is found through another. Reading and numbering
  are about a third of the time, the kernel's new pages a quarter or more, and the caller's own copy of its dict a tenth.
  The real machines gave each core [0.4 GiB of new pages a second](fleet-with-cheap-tasks.md), so there
  the pages alone should take 1.3 s. They took three to four times as long as this machine, and pages
  explain under half of that difference.
- **Full slots** follow at once if copies cost nothing. With a real scheduler, 1,000 stand-in workers had
  the first batch after 1.2 and 1.6 s in two runs, and were full by 1.7 and 2.1. For 2,000 that was 3.8 and 4.9 s.
  Real workers must also fetch the night's table of 32 MiB, which these runs don't show.
- **The last batch** now waits for the scheduler. With those 1,000 workers it left after 8.4 s, and alone the client
  needs 3 to 4.
- **Small blocks.** Over a third of the time to the first batch makes Dask's task objects, at about
  1.2 µs and 1 KB each. The array that the model takes is still made and then renamed. Nothing else passes a
  twentieth, but importing `dask.array` adds 0.5 to 1.1 s. Only a graph that keeps a layer as columns, with no object for a task,
  would gain much, and the deciding thread's work on 539,000 tasks would still follow.
