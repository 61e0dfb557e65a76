# Which Pythons to admit

## The problem

The package claimed 3.11 or later, and had only run on 3.11. Task processes read CPython's
internals, and carry on after an allocation has failed, which few programs do. We ran the tests and
the demo on conda-forge's builds of 3.12 to 3.15, with the newest libraries for each.

## What failed

| Where | Failure | Remedy |
|---|---|---|
| Every conda build | No cluster started: `os` has no `memfd_create` or `pidfd_open` | Call the C library |
| numpy 2.6, which 3.11 can't install | OpenBLAS's allocator is no longer exported, so its buffer was not reserved, and the first matrix product under a small grant ended the process | Factorise a 1 by 1 matrix, which takes the buffer |
| 3.12 and 3.15 | With the heap full of small strings, raising the limit itself ran out of memory | Keep 64 KiB to give up |
| 3.15.0 and 3.15.1 | A `list.append` that runs out of memory releases its item once too often | Not admitted |

The last showed as a segmentation fault in unrelated code. This prints -1 on both, and 0 on 3.11 to
3.14:

```python
import resource, sys

item = object()
keep = [item] * 100


def hoard():
    pile = []
    while True:
        pile.append(item)


before = sys.getrefcount(item)
resource.setrlimit(resource.RLIMIT_DATA, (40 << 20, resource.RLIM_INFINITY))
try:
    hoard()
except MemoryError:
    pass
print(sys.getrefcount(item) - before)
```

## Choice

3.11 to 3.14. On 3.15.0, 887 of 888 tests passed, but a process that retries a step on a damaged
heap could give a wrong answer. Replacing the process after every shortage would avoid that, at the
cost of its imports each time; we did not build it. Free-threaded builds have not been run.

## A wrong guess

We expected the reads of dicts', lists' and exceptions' memory to break. Their tests passed on every
version unchanged.
