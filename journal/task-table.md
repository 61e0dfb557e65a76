# A native table of tasks

Its steps have since [gone back to Python](steps-in-python.md). The containers remain.

Without tiles, the deciding process bounded the nightly job: 45 µs and 519 bytes for each of the
user's tasks. The goal was 7 µs and 200 bytes. **It was missed.** A task takes a little over a third of
the time that it did, and half the memory.

Unless said otherwise, figures are CPU time for each of the user's tasks (2.4 make a scheduled one),
from `benchmarks/scheduler_alone.py` with 1,000 stand-ins of 8 slots. They ran on four cores of a
machine whose other 28 were busy, with a Python 3.11 built without optimisation. Most are single runs,
which differ by a fifth. In the third and fourth rows, the night has a million tasks and not 600,000, and the
deciding thread has a core of its own, so some of that step's gain is not its own.

| Step | µs | Bytes |
|---|---|---|
| All in Python | 29.8 | 714 |
| Records and transitions in C | 21.3 | 511 |
| Routing and windows in C, and payloads abridged | 17.0 | 326 |
| Maps and counters unboxed, facts packed, huge pages | 14.5 | 329 |
| All that follows too, measured as the first row was | 11.0 | 335 |

## The form of the records

| Option | Verdict |
|---|---|
| Columns, with views of rows for Python | A prototype took 0.62 µs, with no journal, sockets, forgetting or policy. But 57 modules keep records in sets and compare them by identity. Not built |
| mypyc | 45 µs became 36 to 39, for a wheel for each Python |
| C types through the stable ABI | Built. No reader changed, so each transition could move by itself |

Only `Task`, `Result`, the two maps and `Queue` are C types. Workers, groups and jobs stay dataclasses,
which anyone can extend, and the C finds their fields by name, once for each place in its source.
Errors unwind with `longjmp`, and references are owned by a scope, so a transition is about as long as
it was in Python.

Python still makes each choice: of a lane, a holder, a thief, a pause or a second run. But the
arithmetic that every task needs moved with its loop: the size of a window, which client has least,
whether one is owed a turn, and the running means. Their numbers stay in Python.

## How we knew that it was the same

The simulator is deterministic, so we hashed every message and its time, before and after each step.
400, 240, 120 and 134 seeds were compared. One differed through a mistake, a call with too few
arguments. Those with standbys differed once facts were packed another way, as their messages carry
rows. `tests/core/test_table.py` compares the containers with plain models, checks every name that the
C uses, and runs the simulator under AddressSanitizer and UBSan.

Two things broke that no trace shows. A crash was blamed on a job by the locals in its traceback, and C
has none: exceptions now list what the table had in hand. And the test of short turns counted lines of
Python, so another counts the tasks that a turn moves.

## What else gained

- **Payloads** were 40% of the memory. Neighbours differ in a name and a number, so each is kept as
  its differences from an earlier one of its group.
- **We guessed 4 µs for a scheduled task in C, and first got 16.** Most of it looked like misses of the
  cache: a report touches dozens of objects that were last used when its run was sent. With no sockets,
  side by side, huge pages gained 7% and 23% in two runs. Fetching the next 16 reports' records together
  made reports 18% and 29% cheaper.
- **Runs** are written straight into MessagePack, with their rare fields left off. Making and sending
  them went from 14% of the profile to 8%. Workers decode them as before. A group's fields are still
  in each, as they are a tenth of its bytes. Reports are still decoded into objects, at 3%.

## Many users

200 users cost 61 µs a task. Each had about as many parts as there were workers, so its runs were one
task long, and its table went to every worker. And the burst of 32 urgent tasks, meant for small jobs,
was more than a user's whole share. Now a run is sized by the slots that its user can get, a job of over
1,000 tasks has no burst, and large frames are read in turn (`runtime/scheduler/bulk.py`). With the steps above
that gave 21 µs, a seventh of the copies for each task, and a longest stall of 0.44 s in place of 2.1.
Long runs made turns at the lanes so rare that a user with nothing out went unserved, so each cycle
now puts the neediest first. Small jobs still took 1.7 to 2.6 s at the 99th percentile, against a goal of
0.5. The stand-ins shared three busy cores, and we have not told their delay from the scheduler's.
It costs something in `benchmarks.placement`: `many-users` copies 156 MiB and not 4, in the same time.

## What limits it now

The machine alone, with frames decoded and encoded but no ticks or fetches, takes 5.5 to 5.9 µs: 1.2 to
take a task in, 1.7 to judge it, and 2.7 to place, send and forget it. The rest is spread thin: ticks 9%,
the journal's thread 6% and its disk, sockets 6%, stealing 4%, fetches 4%, and the kernel. Ticks still
visit every worker four times a second. The next step would be workers as C types too.

A waiting task takes 400 bytes, or 167 for each of the user's. The night's kept summaries add 73 more,
which only leaving them in the journal could remove.
