# What a task costs in its process

An empty task took about 300 µs of its process's time in a cluster. We recorded real orders, and
replayed them in one task process with no worker. There the same task took **45 µs**. So most of the
cost was cold caches, from sleeping between tasks, and only the board could remove that. This entry
is about the rest.

Figures are the best round's CPU time in that replay, in µs, on a busy machine with Python 3.11.
They vary by a fifth, and more under load.

| Change | `abs` | A script's function | `da.ones().sum()` | The night |
|---|---|---|---|---|
| Before | 45 | 63 | 145 | 980 |
| Tidy only after a trace, and touch inputs by reading them | 20 | 38 | 108 | 800 to 880 |
| And fold pickles | | 30 | 94 | |

## Tidying

Ten system calls followed every task: for timers, closed streams, zombies and the process's size.

| Option | Outcome |
|---|---|
| A flag for each kind, set by wrappers | Not enough. Touching a page makes no call, and `vfork` can't be wrapped in C |
| Tidy only after a long task | Not enough. `signal.alarm` takes 1 µs |
| **One flag, set by wrappers, by every measurement, and by each 500 µs of tasks** | Built. In that time a task can fill only the 1 MiB that an idle process has to spare |

Zombies are counted every 10 ms instead. `waitid` took up to 20 µs on the busy machine, and a hundred are allowed.

## Folding

A function that goes by value, or a `partial`, must be new for each task, since a call may change it.

| Option | Outcome |
|---|---|
| Keep it, and check that it is unchanged | Not built. A task may keep it, or put it in its result |
| Copy it in Python | Not built. It would serve only the types that it knew, and Dask's own callables have `__setstate__` |
| **Replace the pickle's constant parts with ready objects** | Built. `NEXT_BUFFER` pushes any object, so the plain C unpickler runs the rest |

Two loads in one task would share their strings, and pickle notes which objects are one. That would
change a result's bytes, so a task's second load of a pickle is an ordinary one.

## Inputs

A task with a large mapped input first faults its small inputs in, so that any later fault means a
write. `MADV_POPULATE_READ` took 100 µs a MiB, even for pages that were mapped. Reading one byte of
each page no longer shows in the profile.

**A wrong guess:** mapping the night's 1 MiB inputs, instead of copying them, would save the copy's
70 µs. It gave 775 to 855 against 800 to 875, as the function then pays for the cold read. Of the night's
850 µs, about 70 are that copy, 70 the result's write, and 80 our Python. A shared, writable map would speed
the write, but would let a task's stray pointer damage other results. It was not built.

## Python's arenas

Python maps and unmaps the memory of its small objects, a MiB at a time. They now come from the heap,
which is kept warm, counted and trimmed already. Sixty tasks that each make 100,000 dicts went from
288,000 page faults and 3.0 s to 470 and 2.1 s.

## Not the slot's

3,000 tasks that append to a log and return 20 KB take 2.4 to 2.7 s, where 0.4 took 1.0 to 1.2. Their
processes use half of 0.4's time. The rest is the scheduler's [file for each saved result](saving-in-rounds.md),
at over 1 ms of CPU each. One writing thread with groups of 128 took 1.9 s in one run, and eight threads
3.3 s. We kept three, as we had no slow disk to try one on. Only putting many in one file would close the gap.

## A false alarm

A worker passed its cap by 29 MiB in the first test run with those arenas. The cause was a compiler:
in a checkout, a native library was built on first use, here by a full worker. Built inside a task, one
also counted as that task's effect. A worker now builds them all as it starts.
