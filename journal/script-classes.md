# Copies of a script's class

cloudpickle keeps one class for all the pickles of it, and each load sets every attribute again. Version
0.4 kept a client's data from being rewound by a result that came back unchanged. Tests beside one machine
still found four wrong answers:

- A task that fetched an instance undid its own changes to the class.
- A task's own pickle, which is loaded last, undid what the task that made its input had set.
- A task's change replaced a later one of the client's.
- A task that got the class only inside an earlier result saw the settings of that time.

| Option | Result |
|---|---|
| Keep the present class, and warn | A warning leaves the answer wrong. Not built |
| Fail when two copies differ | Every class with a cache or a counter would fail. Not built |
| Replace a disputed attribute by one that raises when it is read | A counter is read by `+=`, and a cache by its methods. Not built |
| Write a task's changes into the script's globals | A digest that differs only by the copying, as a pickle with addresses in it does, would swap a script's model for a copy. Built only where the change is certain: see below |
| Give each attribute and global a version | All four give one machine's answer. Built |

A version is a pair: how often a client has changed the part, and the key of the last task that has since.
For assignments, that is the order of a run on one machine in which each task runs as it is submitted. Two dicts are
merged only if each is the same object as before and begins with the same entries, so a cache that was
emptied, or a dict that was assigned, gets nothing back. The first try began task numbers at 0, and two tasks' changes then looked like one.

For the fourth case a client notes the range of keys whose results may hold each class. A task that takes
one of those brings the parts that have changed since, and applies them only if it has met the class.
Sending every class with every task would have tied unrelated jobs to a notebook's large globals.

The settling of sentinels and registries was to go, but stays: without it, `x is MISSING` is false for a fetched object.

## Tallies

With versions alone, a count or a list that four tasks added to came back with one task's additions.

| Option | Result |
|---|---|
| Add up the differences | `count = 3` and `count += 2` leave the same class behind, and the sum would lack every task whose result was not loaded. Not built |
| Fail the task or the load | Fails every class that counts its instances. Not built |
| Put a descriptor in its place, which code that adds to it may use, and which raises for any other | Counters and caches go on, and `print(Node.count)` names the cause. Built |

A version lists the last 32 that it came from, so a chain of tasks is told from tasks side by side, and is still right.
Bytecode tells a tally from a setting: an attribute that is only ever assigned is right as the last task left it.
The first rule also refused a word list that each task loaded on first use. Equal copies are not enough to excuse that, as three
`append(1)` leave equal lists. So they must also be sets, or be added to only under an `if not` of the attribute.
The descriptor lets `inspect.getmembers` and the like through, as libraries list a class's attributes.

Two things stay limits. A task that returns no instance brings nothing back, and to fail it would fail every counter
that nobody reads. And ids from a counter repeat unless tasks run one at a time. Two workers of `distributed` do the same in both.

## Globals

A script whose class had copies of its methods had two sets of globals. Bringing the copies up to date at each submit
missed calls in between, and `CALLS = 0` could never be noticed if the script's own `CALLS` had stayed 0.
So a task's change is now made to the script's global where it can't be an accident of copying: to a scalar, or to a list, set or dict of scalars or of another length.
A flag is left out: `READY = True` tells of the task's process, and the script's own functions then skipped their set-up.
The price is that `READY = False` goes unnoticed by the copies while the script's own is still false.
Copies are needed only for flags and other objects, and their globals are a `dict` subclass that looks at the script's on each use.

Each fetch also brought its own copy of a sentinel, so of three gathered instances only the last had `cell is MISSING`.
A client's `object()` now has a name, and a process has one object for each name.

## Large data

The first version did not hash a part again for a call on a future if that had taken over 2 ms. An edit in place was then
missed, and whether it was depended on the machine's load. It is now always hashed, once for each `submit`.

## One way only

Merging by parts still gave three silent wrong answers: a global count with one task's additions, a set-up flag that made other
processes skip their set-up, and a cleared cache that came back. In each, two programs that need different answers leave the same
classes behind. So the merging, the tallies and the copies of methods described above are deleted. A load takes a class whole or not
at all, and never where it was defined or edited.

| What to do about a task's change | Result |
|---|---|
| Drop it | A vocabulary that a task filled is silently empty. Not built |
| Raise when the part is next read | A global can't be watched, and a cache is read by its own methods as a vocabulary is. Not built |
| Fail the task if its result holds the class, unless the class says that its changes are local | No silent answer. A class with a harmless cache needs one line. Built |

A false alarm is now an error, so a task compares its class with digests that it took itself after loading it, never with the
sender's. Of about 30 library objects that were only read, six still changed: a Series with dates, two of xarray's, a masked array, a k-d
tree and a triangulation. Their caches are left out, as are cached properties and libraries' private scalars.

A stamp still counts each part's edits. That says which of a result's objects are copies of the script's own, so that
`door.state is State.ON` holds after an edit to another attribute.

Classes in what version 0.4 stored keep its order by parts, and its dicts' entries (`serialization/tallies.py`). Its unfinished tasks
do not raise `ClassChanged`.

## Cost

For a dataclass with three methods and a global dict of 50 entries, on one slot, best of three runs of 1,000, on a busy machine:

| µs a task | 0.4 | With versions |
|---|---|---|
| No such class | 386 | 342 |
| Makes an instance | 2,662 | 2,451 to 3,206 |
| Takes one and returns one | 2,417 | 2,572 to 2,639 |
| One `submit` on its future | 783 | 1,152 |
| Gathering one | 431 | 735 |

## A class that reads a large table

Each `submit` that may reach such a class hashes its table, to see an edit. With a dict of 100,000 short lists, that took a client
1,091 ms a call and the cluster 138, on a busy machine where one pickle of the dict took 91. Watching for writes was ruled out, since
Python has no hook for a list's. `marshal` is fast, but writes an array as bare bytes, and never ends on shared parts. The native walk
that compares results already handles both, so `serialization/plain_data.py` now gives it every large plain container. The same call
takes 10 ms and 9, against a pickle's 49.

| 100,000 of, in ms of CPU | Pickle | Walk in Python | Native |
|---|---|---|---|
| Short lists in a dict | 43 | 791 | 6 |
| Dataclasses in a dict | 194 | 2,476 | 27 |
| Named tuples | 142 | 661 | 21 |
| Small sets in a dict | 18 | 648 | 62 |
| Words in a set | 24 | 134 | 73 |

Hashing each member of a set apart was slower than before (196 and 745 ms), so sets of text or of integers are sorted. Trying the
native walk at every small container would be quadratic where many of them hold one table, so only roots and large ones are tried.

## The rules in detail

### Changes to a class

With `__task_local__ = True`, a class's instances come back without the task's changes to the class, and each later task starts
from the class as your script has it. Subclasses inherit this.

| Limit | What to do |
|---|---|
| Use alone may change an object, and that counts: a `defaultdict`, a memoized function, a random generator that a method draws from without seeding it, or a library's object that fills a cache, other than a cached property | Use `__task_local__` |
| To notice your edits, each call on a future that may contain the class hashes the class's data, and sends all of it after an edit. Each task that loads the class hashes it too. That is quick for a frame or an array, but slow for large lists, dicts and other objects | Keep those in the instance, or use one `map` |

The following also happen with plain `pickle` or `cloudpickle`, and so on Dask when a value moves.

- A copy is a new object, so `id` and `is` tell it from the original. For a sentinel, use an `Enum`,
  or an `object()` that the client made: those keep their identity here.
- A set of your own objects is rebuilt, so it may iterate in another order. Sort it if that matters.
- An object that hashes by its fields fails to load, with `AttributeError`, if it contains a set or
  a dict that has the object itself as a key. Use a list.
- A script's class fails to load, with `TypeError`, if its base's `__init_subclass__` requires a
  keyword. Give the keyword a default, or put the class in an uploaded module.
