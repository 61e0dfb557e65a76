# Which result leaves memory

Plain LRU is the worst order for data that is read in sequence and does not fit: it evicts each
part just before its use. In the simulator, eight passes over 260 MiB a node read all 260 MiB back
in every pass. But the alternative must not cling to data that its owner has stopped using.

- **Plain LRU**, the loser. `Eviction(use_hints=False)` at commit `908e189`, where
  `benchmarks/tradeoffs.py eviction` runs both sides.
- **First hints**, at `5bab877`. Evict the newest result instead of the oldest if its next use is
  later, unless the oldest has been idle for 30 s. Keys run in rising order, so a key is a hint.
- **Hints**. The same, but the oldest is stale once a result last used *after* it has had to
  be read back. The 30 s stretches to twice the gap between such uses, and does not apply to a
  result with a known use.

The figures below are from before results were written ahead of need, and before
[hints were extended](writing-less.md) to prefer what is on disk already and what is needed last.
With both, the four rows of the first table are 1,728 / 10,176, 1,728 / 7,396, 3,840 / 1,872 and
2,324 / 1,940.

## Simulated

16 nodes of 256 MiB, 4 MiB parts, median of 3 seeds. MiB written / read back, with 500 MB/s disks.

| Workload | Plain LRU | First hints | Hints |
|---|---|---|---|
| `scans`: 8 passes over 260 MiB a node | 4,160 / 33,280 | 3,300 / 14,340 | 3,300 / 14,340 |
| `slow_scans`: 6 passes of 65 s | 4,160 / 24,960 | 4,160 / 24,960 | 4,160 / 11,216 |
| `replaced`: a new set of 120 MiB after an old one of 200 | 3,200 / 3,200 | 2,392 / 15,356 | 4,008 / 2,224 |
| `kept`: 300 MiB until a barrier | 2,056 / 2,056 | 2,028 / 1,940 | 2,028 / 1,940 |

At that speed the disk hides behind the tasks. Seconds, with 50 MB/s disks:

| Workload | Plain LRU | First hints | Hints |
|---|---|---|---|
| `scans` | 51.8 | 36.3 | 36.3 |
| `replaced` | 19.7 | 29.8 | 23.6 |
| `kept` | 12.7 | 12.4 | 12.4 |

## Real processes

8 nodes of 256 MiB on a busy AMD EPYC virtual machine, mean of 2 runs, MiB written / read back.
Times differed less between the sides than between runs.

| Workload | Plain LRU | Hints |
|---|---|---|
| `benchmarks/tradeoffs_processes.py scans` | 2,080 / 13,458 | 1,596 / 6,058 |
| `benchmarks/tradeoffs_processes.py replaced` | 1,424 / 506 | 2,244 / 1,180 |
| `slackwater bench nightly --nodes 8 --part-mib 8` (keeps 2,400) | 2,321 / 2,334 | 1,897 / 1,537 |

## Choice

Hints. They lose once: a new set that arrives within 30 s of the old one's last use looks like
more of the same scan, so it is written and read back one time. LRU loses on every pass.

## Wrong guesses

- A fixed 30 s was wrong both ways. It kept the abandoned set through all eight passes, and it
  turned hints off for any pass that takes longer, as a real one does.
- Evicting hot results by frequency of use, with half-lives of 8 and 64 uses, changed the bytes
  copied in `hot_keys` by less than the seeds do (9,536 to 10,880 MiB, against 9,600 to 10,400).
  Passing over a key that has come back made no measurable difference either, and was
  [deleted later](process-tree.md#the-size-of-the-worker).

## The rules in detail

### What is spilled first

The inputs of queued tasks go last. Otherwise the worker picks the user who holds most there for
their weight, and looks at the least recently used result of that user's largest client. The first
of these rules that applies decides:

1. That result goes if it is hot, or if one that was used after it has had to be read back.
2. The newest result that is already on disk goes. So repeated passes over data that does not fit
   read only part of it back, and write nothing.
3. That result goes if it has been unused for 30 s, and no task is known to want it.
4. The result that will be needed last goes.
