# One loaded copy of a hot value

Each slot unpickled its own copy of a Python object, and kept it only if 48 tasks wanted it at once.
A 2 GiB dict on 8 slots gave no answer in 150 s, where Dask took 22 s. A worker should load a value
once, a task that reads it should pay under 1 ms, and a task that changes it must change only its
own view. Figures are from Python 3.11 on a busy 32-core virtual machine, and vary by a factor of 2.

## Sharing

| Option | Outcome |
|---|---|
| Threads in one process | Not built: the GIL, and one task's change is everyone's |
| A new fork for every task | Not built. It needs no check, but a fork of 400 MiB takes 10 ms, and each task would lose its imports and caches. It is what a task that changes the value now pays |
| Keep the process that made the value | Not built. Its object may differ from the stored one, and be known to its globals, so answers would depend on placement |
| A new parent that loads the value | Not built. It lacks the tasks' imports, and only loading shows whether a value is costly |
| **The task process that loads it becomes the parent** | Built (823ce89). The load is an ordinary part of a task, so waiting for memory and failing need nothing new |
| A copy in each process, as many as fit | Kept for small values, one slot, and processes that can't be forked |

## Seeing a change

The old snapshot compared every container after every task: 15 ms for 100,000 small lists. Now a
native walk marks the words that make up the value, without reference counts, and only written pages
are compared. Milliseconds to find 2,000 written pages among 400 MiB:

| Way | Small pages | Huge pages | Needs |
|---|---|---|---|
| Hash them all | 83 | | |
| `pagemap`: is it still shared with the parent? | 9.5 | 2.0 | A fork |
| `userfaultfd` write protection, and `PAGEMAP_SCAN` | 0.2 | 0.2 | Linux 6.7 |

The last is used where it is allowed, and the others otherwise. Protecting a page again costs 2.5 µs
and hashing it 1 µs, so that is done at every 16th check.

Undoing every write by dropping pages would need no check. It was not built, because an undone page
loses its links into the collector's lists, and its counts of references to outside objects.

An independent check found two holes in the first version: all of `decimal` was taken to be
immutable, and a by-value class's attributes were not watched. Python 3.13 showed a third: it sets an
instance's attributes without telling a dict's watchers, so those words are marked too.

### What is trusted

Any object that the walk did not know was pickled, and its pickle was taken to show its state. That
missed a list that `__getstate__` dropped, a SQLite table, an `lru_cache`, a file's position and the
globals of a method. In each case one user's change reached another user's task.

| Option | Outcome |
|---|---|
| A rule for each of those | Not built: any extension type can hide state |
| A new fork for every task | Exact, but every table and model would pay what only changed values pay now |
| **A list of the types that can be watched, and one task for each load or fork of the rest** | Built. The list applies inside pickled objects too, such as a frame's column of objects |

A fork does not undo everything: it shares an anonymous map and a file's position with its parent.
So a process with either is not forked. A class that came by value is one object for all its
pickles, so its attributes are put back before each task, as a new load would.

400 tasks on 4 slots, one run each on a busy machine, in seconds:

| Value | Trusting pickles | With the list |
|---|---|---|
| Dict of 3 million floats | 5.7 | 2.9 |
| 700,000 nested dicts | 12.8 | 9.2 |
| Random forest | 3.1 | 3.2 |
| XGBoost | 5.1 | 5.3 |
| LightGBM | 19.7 | 17.7 |

The dicts take the same path in both, so their differences show the noise. Without the heap of the
next section they took 3.9 and 14.3 s, which is too close to that noise to tell. The `scoring`
benchmark does tell. In two runs each, side by side, it took 42 and 62 s and 1,329 MiB with that heap,
and 65 and 119 s and 1,991 MiB without.

## Random numbers

Forks reseeded the generators that were modules' globals, seeded or not. Those in a default argument
or a class gave 10 distinct numbers in 40, and a projection from a seeded one differed by slot.

| To tell an unseeded generator | Outcome |
|---|---|
| Its seed has about 128 bits | Not built: NumPy advises users to write such seeds in their code |
| Import in each fork, and never in the holder | Not built: earlier tasks and the value itself import modules too, and a changed value would cost an import for each task |
| **Note each seed as the system gives it** | Built. The collector then finds what refers to that very number. `jumped()` starts unseeded and then sets the state, so PCG's increment and Philox's key are compared too. An unseeded MT19937 or SFC64 whose state was then set by hand can't be told, and is reseeded |

Tasks that take one generator each get a copy, and all drew the same number.

| Option | Outcome |
|---|---|
| Give each task another stream | Not built: a generator that only one task draws from must give one machine's numbers, and that is known only afterwards |
| Fail any task that advances a shared input | Not built: it fails right programs, in which the other tasks only read |
| **Fail the second task to advance it from the same state** | Built. Only the scheduler sees both. The client names each generator as it pickles it, so equal ones that are not the same object pass |

Names last for one graph, because `dask.array`'s `choice` keeps generators in its tasks, and
computing it twice is no mistake.

## Reference counts

Reading an object writes its count, so a fork copies its page. Scoring against 400 MiB of small
dicts and lists, on 8 slots and 2 GiB, where Dask takes 93 s:

| Layout | Copied by each fork, MiB | Seconds |
|---|---|---|
| Numbers immortal, in pages shared for writing (823ce89) | 200 | 24.8, with 5 or 6 tasks at once |
| And each allocating call site in its own chunks (2f05ef3) | About 100 | 10.4 to 18.9 |

Strings are not shared that way. Interning one, or asking for its wide form, writes state that is
true of one process only. From Python 3.12 on the whole value is made immortal, and nothing is copied.

## Results

One worker of 8 slots and 2 GiB, in seconds and MiB at the peak. Times include the load.

| Value, and what a task does | Slackwater | Dask |
|---|---|---|
| Set of 4 million strings, 50,000 tests | 2.4 to 3.3, 824 | 10.9, 420 |
| Dict of 3 million strings to strings, 2,000 look-ups | 4.1 to 5.8, 1,183 | 3.9, 562 |
| Dict of 300,000 small arrays, 5,000 look-ups | 5.0 to 7.2, 1,073 | 5.9, 344 |
| Frame of 2 million rows with object columns, `.loc` | 3.6 to 9.4, 1,085 | 5.4, 498 |
| Forest of 260 MB, `predict` | 4.1 to 6.0, 728 | 11.0 to 11.4, 556 to 633 |
| Torch model of 200 MB | 2.6, 647 | 3.8 to 6.6, 381 |
| 700,000 nested dataclasses, 20,000 picks | 31 to 41, 1,899; on Python 3.13, 3.7, 1,107 | 14.5, 463 |

- **The dataclasses lose on 3.11.** A pick costs a whole page in each of several chunks, so a fork
  copies 430 MiB, only two fit, and the check takes longer than the task.
- **Torch takes 1.7 times Dask's memory**, because the stored and the loaded copy both exist during
  the load. Tensors as views of the stored bytes (217e3d3) were worse: no process then holds the
  model, so each imported torch (1,532 MiB) and rebuilt the modules for every task (7 ms).

## Loading

For the 2 GiB dict, loading took as long as making it, 10 s. Half was cache misses in insertion, so
a long dict of scalars is now filled with its probes fetched ahead: 6.2 to 7.7 s. Half of that was
first touches of pages, now made on several cores: 4.6 to 5.9 s. The whole job takes 29 to 34 s
beside Dask's 22 to 25, which never pickles the dict. What is left is pickling (3 s) and that load.

Every slot waits for those two, on one core, and they were all of the gap. On a busy machine the tasks
themselves then took 1 s, against Dask's 9. Three changes shorten them (`a78c69d`), and none touches how
a value is watched or shared. Seconds, for that dict alone:

| Change | Before | After |
|---|---|---|
| Items are pickled natively, if the values are numbers. The bytes are pickle's own, so older checksums still match | 3.7 | 1.8 |
| All items are loaded first, and the dict is sized once. The loading thread's CPU time | 5.3 to 5.7 | 3.9 to 4.4 |
| With that, the next 32 MiB get their pages while the last are filled. The whole load | 6.3 to 7.9 | 4.1, 5.1 and once 9.0 |

The list of items raises the node's peak from 2,970 MiB to 3,161. We ran the whole job eight times on a
very busy machine, with both versions and Dask side by side. At the median it took 1.11 times Dask's time
(0.84 to 1.46), and before 1.23 (0.98 to 1.71). So about half of the gap is left: Dask neither stores the
dict nor loads it. Only keeping the process that made it would save that. For a dict of scalars that
nothing else refers to it would be exact, but such a dict is not laid out for forks, and it was not built.

Huge pages for the task that builds the dict were tried and not kept. It took 11.9 s once and 19.1 once,
against 16.4 and 16.9, which we put down to whether the host had taken those pages back.

## Wrong guesses

- The first prefetching changed nothing. GCC had removed the function, as having no effect.
- Torch's model looked cheap to load whenever the load also imported torch: the import kept the
  loader's frame, and so its buffers, alive.
- Replacing a fork whenever it had copied much made tasks that touch the same pages copy them again.
  Only a fork that is still growing is replaced.
- Three tables of which two fit were loaded for nearly every task, and gave no answer in 100 s.
  Their tasks now take turns: 40 s.
- A value under 4 MiB as stored was thought too small to matter, so the worker never learnt of it.
  But a table of 3 MiB takes 40 when loaded, in each process. Six users' tables on 8 slots and 512 MiB
  were loaded for nearly every task: batches took 22 to over 60 s. From 512 KiB, they take 8 or 9 s.
- A frame's first look-up builds a hash table, which each fork did for itself: 33 s. The holder now
  builds it.

## The rules in detail

### Where a loaded value lives

| The value | Where it is kept |
|---|---|
| An array, or a frame of numbers or Arrow text that is not a lookup table | In the worker's shared memory. Tasks map it, and there is nothing to load |
| Under 512 KiB as stored, or too small for sharing to save 128 MiB or 1/16 of memory | In each process that has used it, until that has been idle for 10 s or the memory is needed |
| Any other | In one parent process, from which the processes of the tasks that take it are forked |

A *lookup table* has a pandas index of 16,384 labels or more that is not a range, and is either
unsorted or hot. It is kept loaded so that its hash table is built only once, if both fit in half
the cap. One of over 16 hot results of the same function counts as a partition instead: it is kept
only once a task has built that table, and only while there is room to spare.

- The parent process ends when its values are released, when memory is needed and no task on that
  worker takes them, or after 5 minutes unused. Your own plugin or `client.run` makes your tasks
  load the value again, but another user's does not.
- Tasks whose values don't fit in memory together take turns, of up to 10 s.
- The parent has run no task, so its forks repeat nothing that tasks have left in modules. Each
  fork imports the task's module for itself.
- If loading the value imports a module of your own, or leaves threads, open files or shared memory
  maps, each process loads its own copy, and only as many run as fit. A module counts as your own
  unless it is in the standard library, among the [shared libraries](process-tree.md#reuse-of-processes) or those listed below, or imported by one of them. A class of your script's needs no import.

**Persisted partitions** of 512 KiB or more also stay loaded from their second use, if they are
mostly Python objects or a task has built their index's hash table. They are unloaded when memory is
needed, after 60 s unused, or when their process has been idle for 10 s.

### What a task pays

A loaded value is given to another task only if it is known to be unchanged. That can be known of:

- Numbers, text, dates (including cftime's) and the like, Python's containers, and locks.
- Instances of Python classes, whatever their `__getstate__` leaves out. If a class or function was
  pickled by value, as those of `__main__` are, its attributes and globals count as part of the
  value.
- NumPy, pandas, xarray, Arrow and polars data, SciPy's sparse matrices and k-d trees, torch
  tensors, random generators, and scikit-learn, XGBoost and LightGBM models.

If the value contains anything else, every task is assumed to have changed it. Examples are a
database, an open file, an `lru_cache`, a subclass of `DataFrame`, and a class with `__del__`. A
value is also not reused after a task that makes or takes an unpicklable result.

Filling a cache inside the value counts as a change, except for the caches of pandas and xarray. So
does a query of scikit-learn's neighbour trees, which count their calls.

After each task, the worker checks the memory pages that the task wrote to.

| The task | Pays roughly |
|---|---|
| Reads numbers from a flat table, or calls a fitted model | Under 1 ms |
| Reads strings, containers or instances, on Python 3.12 or later | Nothing, since the objects are made immortal |
| The same, on Python 3.11 | A copy of each page that its process touches for the first time, and a check of each page of containers that it touches |
| Changes the value's dicts, lists or attributes, as many tasks before it have | One more load. After that, such changes are undone in place, at 5 ms for each million items. That is not done for a value of over 64 MiB, or if the task keeps a reference to part of it |
| Changes anything else, or takes a value that can't be checked | A new fork for the next task, which takes 10 ms and loses what the process had cached. For a value with no parent process, a new load |

Copied pages are charged to the task, so fewer tasks run at once if they would not all fit. Finding
the written pages is 10 to 50 times slower before Linux 6.7, or where `userfaultfd` is forbidden, as
by Docker's default profile.

### Generators

| The generator | What happens |
|---|---|
| Is in a task's arguments or inputs, or in the globals of a `__main__` function | The task gets a copy. If two of a client's tasks draw from copies of one generator, the second fails. If they should draw the same numbers, call `copy.deepcopy(rng)` in the task. Under joblib each batch draws from its own copy, as in joblib's own processes |
| Is unseeded, and was made on the worker | Each forked process seeds it afresh |
| Is seeded, and was made on the worker, as when a module is imported | Every process draws the same numbers, as if each had imported the module |
| Is the global one of `random`, `numpy.random` or torch | Each forked process seeds it afresh. If a plugin seeded it, one process continues from that seed |

A seed that was taken from the clock or the process id counts as a seed, and so does a state that
was set by hand. An unseeded MT19937 or SFC64 that has drawn 2²⁶ numbers before the fork can't be
told from a seeded one.
