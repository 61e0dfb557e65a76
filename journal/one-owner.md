# One owner for each fact in the scheduler

## The problem

The scheduler was one mutable object in 16 files. A task's state was assigned in 14 places, and
applying a change was other code than replaying it. Exchanges need a task with several results, and
standbys need a replay that can be trusted, so both would have made it worse.

## What changed

- A result is a record apart from its task (cf847a4), and one table writes a task's state.
- Durable state changes through one `apply`, and drivers call only `handle` and `ready` (4ceae26).
- Placement owns its queues (30007bf).
- `invariants.validate` recounts everything, in tests and five times a simulated second.
- `lint-imports` holds the order of packages. It found two new cycles in its first minutes.

## What it cost

`benchmarks/scheduler_alone.py`, at 2,000 workers, became 15 to 25% slower than 2ceae8e. The profile
was flat. Python calls for each scheduled task had gone from 65 to 112, and a task and its result
are now two objects, in a heap far larger than any cache.

Timings on a shared machine vary by more than that. Running both versions at once, with both
schedulers tied to one core, gave ratios that mostly agreed within 5%.

| Step | Calls a task | CPU against 2ceae8e |
|---|---|---|
| At first | 112 | 1.19 to 1.26 |
| A lookup in place of a function for each change of state; a short path for releasing; orders to free ride with other mail when busy (d9da928) | 88 | Lost in the noise |
| One function builds a `Run`; a window is filled without choosing its client again (df095a7) | 80 | 1.08 to 1.12 |
| Windows of up to 48 tiny tasks, while workers queue for a turn | | 1.07 to 1.14 |
| The same whenever the scheduler lags by 4 ms; run side by side, not tied | | 0.94 to 1.03 |

Before the last step, 3 million tasks took 80, 78 and 69 s against 73, 71 and 59. After it they
took 78 and 70 s against 76 and 74. So the records still cost more, and fewer frames pay for that.
A task takes 500 bytes, against 460.

## What failed

- **Huge pages for the scheduler's heap.** With 80% of it collapsed into them, two runs gave 11.2
  and 12.4 µs a task, against 11.4 and 11.7 without.
- **Skipping young garbage collections while workers queue.** They take 2.9% of the time, and still
  did: most come while batches arrive.
- **Taking a queue of workers for the sign of a busy scheduler.** There almost never was one, as the
  time went on batches. Going by lag halved the frames of work, from 21,500 to 10,100.
- **Holding back frees broke pacing** for a few commits. A paced worker is woken by its mail, and no
  test noticed that it now waited out its patience. Frees are now released before placement runs.
