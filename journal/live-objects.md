# Locks and generators in tasks

## SerializableLock

Version 0.2 looked for these locks in a graph, and made each holder take the one before it as an
input. It missed locks in `map` and in attributes: 53 of 200 updates were kept. One holder's error
also failed all later ones.

| Option | Result |
|---|---|
| Search harder, and order holders by a resource | No search finds a lock inside the user's own pickle. Not built |
| Replace it as it is pickled | `copy.deepcopy` in a task, or `SerializableLock(token)`, would lock nothing again. Not built |
| In a task, any lock made from a token is the cluster's `Lock` | 200 of 200. Built, and the search was deleted |

The cost is a round trip and a disk write for each acquisition, and that a waiter keeps its slot.
Locks that only guard code that is not thread-safe would make a cluster read one file at a time, so
libraries' globals and that of `from_array(lock=True)` stay with their process. A Zarr write locks
only the chunks that it covers in part.

## Generators

A returned generator was drained into a list, so `iterparse` with `clear()` summed to 0. It is now
handed to the next step as it is. At the end of a chain it stays in its process, like anything else
that can't be pickled. Bags are the exception, as their partitions must move: they are listed, and
items for a later task are copied as they are yielded.

Draining everywhere with such copies was the other option. It can't serve an endless generator, and
it changes when a generator's side effects happen.

## Second runs

Version 0.4 sorted values by type: iterators were made again, seekable files rewound, and all else passed on as
it was. A pipe in a `Popen`, a generator in an instance and one beside a log file were silently short on a
retry, and each fix for a kind of file had broken another.

| Option | Result |
|---|---|
| Make every such value again | Built and undone in 0.4: it empties a shared `open(path, "w")`, and one error ends everyone's connection |
| Compare the value before and after the run | A cursor that has moved and a model that has not both look unchanged, as their state is native. A connection's caches look changed. Not built |
| Go on, with a warning | The answer is still short. Not built |
| Count takers: make it again for an only taker, and otherwise fail that run | Right or loud in every test. Built |

The price is that a retry on a shared connection now fails, until its maker is marked `repeatable`. No design
can tell that case from a shared stream, so the user has to. The count is kept in the task process, which
knows whether a run really loaded the value; the worker also counted runs that never began.

Three ways to spare such a retry were weighed again, since `compute(retries=2)` on a shared session, and the loss of its
worker after some of a `map` had finished, both gave the right answer in 0.4. A kill or a restart for memory within one `compute` still does.

| Option | Why it is wrong |
|---|---|
| Go on with the used value | A shared generator loses the row that the failed run took. `distributed` does that: its retry gives row 2 for row 1 |
| Give the second run a new value of its own | The generator repeats its first row, and a database in memory lacks its rows |
| Make a new value and replay its takers | Repeats their effects, which can't all be seen |

The first version failed a held result that had been read from a returned file and was then lost, since no two
stubs are equal. A value that is made again for its only taker now counts as equal, and the taker's result is compared instead.

## Finalisers

Version 0.4 looked for names such as `rmtree` in a finaliser's bytecode, and then rehearsed suspects in a fork. It missed any that called a function.

| Option | Result |
|---|---|
| Keep every result that has a finaliser | XGBoost's and LightGBM's models have one, and all their takers would share one process |
| Rehearse every finaliser in a fork | Built and undone in 0.4: native writes happened twice, and large results needed twice the memory |
| Try it on a copy | A harmless finaliser runs once too often, and a copy may not own what its original does. Used only for an object that a global keeps alive |
| Let it run in a thread, which waits at the removal | A thread for each result, and no collection while one waits inside the collector. Not built |
| Drop the result under an audit hook, which raises at the removal | A harmless finaliser runs once, as before. Built |

A stopped finaliser has half run, so tasks get a copy, loaded from the pickle. Calling it again at the release was not enough:
`NamedTemporaryFile` notes that it has closed before it removes its file. So the removal that was stopped is repeated too.
Requests on an open connection raise no audit event, and are caught by a profile function. Native code is seen by neither, so the paths that
the object holds are checked afterwards.

An audit hook can't be removed. Even an empty one took `id` from 22 to 144 ns, and `copy.deepcopy` 1.8 times as long. So it is added
only in a process that has made a result with a finaliser, or with a pickle of its own design.

Failing a task for any native removal was rejected: closing a SQLite connection removes its log in just that way.

## Arguments that have finalisers

Each task's copy of an argument ran its `__del__`, so the second task of a `map` found the folder empty.

| Option | Result |
|---|---|
| Never finalise a copy | Leaks each copy of an XGBoost model, and loses rows that a copy writes at its end. Not built |
| Hold the copies, and drop them under the watch as the task ends | Loaded values outlive tasks, and cycles would need a collection each time. Not built |
| Protect the paths that the original held | Misses a path that is computed, or else stops other instances' own removals. Not built |
| Note each copy as it is loaded, and stop its `__del__` at a removal of what it did not make | Built |

A result's request is put off, but a copy's would be lost, and `insert` looks like `drop table`. So it is stopped only
if the copy is as it was loaded, when the original will make the same one.
A hook can't skip one call, so a changed copy that removes a checkpoint and then writes it anew saves nothing. So its task fails.
To let the removal go ahead would delete the original's files again. To fail every changed copy would fail a scratch folder that counts its uses.
So the bytecode that is left is read, and the task is spared only if that names nothing but removals, paths and logging.
An argument that has a `__del__` is pickled twice. The client keeps the original alive, or `submit(f, TemporaryDirectory())` would find nothing.
For the same reason a fetched copy holds its result.

## Amounts of a resource

Each distinct amount had a queue, and every task's end searched them all: 3,000 amounts kept another
client waiting about a second. Amounts within a factor of two now share a queue, and those that fit
no worker wait apart, so that they block nothing. The other client waits 6 ms.

## The rules in detail

### Unpicklable results

| A result that | Such as | Fetching it gives |
|---|---|---|
| Can't be pickled | A connection, a generator, an open binary file, an ONNX session | An error |
| Deletes something when it is garbage-collected | A `TemporaryDirectory`, or an object whose `__del__` removes a folder | A copy, whose `__del__` never runs |
| Is an h5py handle, or a text file that is open to read and write | | A copy |

Nothing shows whether a task has used such a value up: a socket may be a connection, or a stream
that is now half read. So no task is given the same one twice, whether it runs again for `retries`,
for `retry`, or because its result was lost.

| The value | A task's second run | If the value is lost with its worker |
|---|---|---|
| Only this task has taken it | Gets a new one, from a second run of the task that made it | It is recomputed |
| Only this task has taken it, and it is a file that is open to write, which the first run wrote to | Fails with `DataLost`, and the file stays as it is. Open it in the task that writes | The same |
| Other tasks have taken it too | Fails with `ResultDiverged`, which names the value and the first run's error. The value still serves the others | It is recomputed, with all that came from it. If some of that [can't change](../docs/reference/promises.md#when-a-recomputed-result-differs), it fails with `ResultDiverged` instead, so that no file is emptied |
| Other tasks have taken it, and a `repeatable` task made it | Uses it again | It is recomputed, and what came from it is kept |

A value that can be pickled, such as a `TemporaryDirectory`, needs no annotation for a retry as long
as its pickle is unchanged.

### Limits of finalisers

**A result's finaliser** is stopped if it is about to remove or rename a file, start a program,
connect or send a request. The result then stays in its process, and the finaliser runs from its
start when the result is released. A copy that you fetch keeps the result alive, until you drop it
or close the client.

**For an argument or a scattered object**, only the original may delete its files. It is kept alive
while you hold the call's future, and until the tasks that take that future are done. A copy's
`__del__` is stopped before it removes a file that the copy did not create. If no task has changed
the copy, it is also stopped before it connects, sends a request or starts a program.

| Limit | What happens |
|---|---|
| A result's finaliser removes a file in native code, as through `ctypes` or Arrow | The task fails, naming the class and the path, if the object holds that path or is left with an empty folder. Any other removal goes ahead, since it looks like SQLite removing its own log |
| An argument's `__del__` deletes in native code, over an open connection, or by a request after a task has changed the copy | Each copy does so, as on Dask, since that looks like saving its rows. Create the object in a task instead |
| A changed copy of an argument is stopped at a removal | The rest of its `__del__` does not run. If that may do more than tidy up, the task fails with a `RuntimeError` that names the class and the path. Save and clean up in the task itself, as in a `with` block |
| Such a copy only tidies up | It is stopped, with a message. A file that the task made stays, unless the copy holds its path |
| Such a copy outlives its task, as in a reference cycle | Its `__del__` runs to the end, removals included, as on Dask |
| A task returns only a folder's name, or a global that owns the folder lets go of it | The folder is deleted, as on one machine |

### Views and exit handlers

Two results share no objects and no memory, since they may be on two machines. A bag's partition
counts as a result, and so does a joblib argument of over 1 MiB. So `is` tells them apart, a write to
one misses the other, and a persisted `x.T @ x` may differ in its last digits from that of one array
and its view.

Views whose array is not with them also become separate arrays, where sharing would multiply their
size:

- They have gaps and would need four times their own size, as a row and a column would.
- They are in two arguments, of which one is over four times the other's size.

A task process can end during a job, and its exit handlers then run. A scratch file that results
name should stay, and a spool that has been saved should go, but their removals look alike. So what a
handler removes from Python stays, unless that handler has read or made it from Python, makes something
in its place, or has started a program. What a program or native code removes is gone.
