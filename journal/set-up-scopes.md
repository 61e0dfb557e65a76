# One rule for set-up and teardown

Release 0.4 set a plugin up once, and tore it down in every task process. To hide that, it stored
replaced processes' attributes on disk, faked `unlink` during teardowns, and emulated one shared file
offset in some 20 wrappers of libc. Four bugs stayed open, and each fix had bred another. A plugin that
left any thread, as one read through s3fs does, was repeated by every process. With 400 MiB and four
slots, a worker capped at 1,024 MiB held 2,060.

## The rule today

No hook runs more than once on a worker unless `scope = "process"` asks for it. A plugin with no scope that has
anything a fork can't inherit (a teardown, a thread, a connection) is *tied* to the process that set it up, and that
process runs the tasks, one at a time. This is Dask's own model, so there is nothing left to guess.

Three rules before it each chose which processes run the hooks, and each was silently wrong on some plugin. The
trouble was the question: several copies of an object can't be made to act as one.

| Option | Verdict |
|---|---|
| One teardown in the parent, and fail a task that changes its copy | No check sees a change in a native object or a library's globals. It also fails every plugin that collects rows |
| Send only the tasks that reach the plugin to its process | A task reaches it through patches, log handlers and globals as well as `get_worker`, and may have had an effect by then |
| One task process of its own, which the parent knows nothing of | `client.run` would not see the rows, and replacing that process would tear down during a job |
| Refuse a teardown with no scope | Exact and shortest, but stops programs that work on Dask and on 0.5 |
| Run the tasks in the parent | Built |

`tests/cluster/dask_plugins.py` has 15 plugins, and one program that records all that can be learnt of each. It is run on
dask.distributed and here, and the records must be equal.
All 15 are. Release 0.5 matched on 3, raised on 7, and differed silently on 5: one in its rows, one in its tasks' values,
and three in how often the hooks ran or what `client.run` saw.

The cost is the slots. `benchmarks/plugin_scopes.py` has a model of 400 MiB, one worker with four slots, and a busy machine.

| Three runs each, in turn | 60 tasks of 0.1 s | 3,000 empty tasks |
|---|---|---|
| No teardown | 1.59 to 1.72 s | 0.30 to 0.86 s |
| A teardown, and `scope = "worker"` | 1.60 to 1.63 s | 0.33 to 0.41 s |
| A teardown and no scope, on 0.5 | 1.59 to 1.69 s | 0.35 to 0.83 s |
| The same, tied | 6.13 to 6.20 s | 1.99 to 3.56 s |

So `register_plugin` logs how to get them back. Other costs:

- Large shared inputs are loaded for each task, since a process that keeps one must be free to end.
- The child of a task that waits goes to another worker. If all have refused it, it is [its parent's guest](guests.md).
- `client.run` [waits for the running task](bugs/tied-plugin-holds-up-a-call.md).
- If the parent dies, a fork of the template can't take its place: it would lack the threads, and hold rows that may have
  been saved since. So the worker's set-up starts afresh, as under Dask's nanny.

Running any second task or a call on another thread there, as Dask does, was weighed and not built. The gate's page, the mark
of effects, the map of inputs, the console and the clean-up after a task all belong to one task at a time. A call's log
handlers would go as the task beside it ended, and a child's writes would mark its parent. So a call that has waited for
30 s raises, which also fails one that was only behind a long task.

This deleted the search for names and draws, the teardown of copies, the spool's special case, removals that were put off,
and the tracing of which servers a teardown talks to. The digest of `task/plugins/rows.py` now only decides whether a lost
teardown raises or warns, and whether a teardown under `scope = "process"` claims its files.

The wrong guess was that a parent could take a task as any process does. One that was still forking
[was not watched](bugs/parents-first-task-is-not-watched.md).

## The rule before it

Release 0.5's rule, below, read the teardown's bytecode and skipped attributes named as caches. It
[lost 40 rows of 40](bugs/rows-depend-on-a-name.md) to a list called `write_cache`. Next a plugin was inherited, and a task
process whose tasks might have changed its copy [tore that down too](bugs/teardown-of-a-copy-repeats-its-effects.md). A set-up
[was repeated](bugs/repeat-runs-on-its-parents-state.md) if it left a thread, a connection or a native writer, or an empty
container beside a name that differs between processes.

### The simpler rule that lost

Commit edd26e1a repeated every plugin that has a teardown, with a name and a folder for each process, unless
it declared `scope = "worker"`. It saved the rows of most plugins that collect them.
But an independent test wrote 22 plugins whose teardown only prints. Release 0.5 was right on all, and this rule
silently wrong on 17. A repeat applied a change twice, undid a later `client.run`, or looked its suffixed name up in
vain. Fixes for lists and variables left 15. A repeat runs on top of its parent's state, so that list has no end.

It was costly too. This model is 400 MiB, takes 1 s to load and has a teardown, with four slots and 200 tasks
of 0.1 s. Three runs each, in turn, on a busy machine. Memory is the whole local cluster's.

| | Seconds | MiB |
|---|---|---|
| 0.5, which shared it | 5.2 to 5.4 | 566 |
| Repeated, cap of 4 GiB | 6.5 to 7.5 | 1,862 |
| Repeated, cap of 1 GiB: two slots fit | 11.8 to 13.1 | 1,000 |
| Inherited | 5.4 to 5.7 | 573 |

### What stayed

The plan was to delete every check along with the guess. These stayed at the time, since each loss was silent without them:

| Kept | Without it |
|---|---|
| Claims on files and objects | Teardowns that copy their spools to one path keep only the last. The case that began this work does so |
| The error for servers whose requests can't be read | The same, under one key |
| Shared locks | Updates under a plugin's own lock are lost |
| Sparing exit handlers' removals | A scratch folder that results name is emptied when its process is replaced |
| `task/plugins/rows.py`, a digest with no names or bytecode | Either `close` only warns of lost rows, or it raises after every cancelled task of any plugin with a teardown |

The wrong guess was that a repeat's worst outcome is an overwritten file. Hooks that run during a job also
[undo tasks' work](bugs/repeated-hooks-undo-tasks-work.md), so those that no scope asked for may delete nothing. Failing any task
that changes an inherited plugin would be safer still, but breaks every plugin that collects rows.

Patches are now found by comparing every module's and class's entries, and not those that the code names.

## A process for each client

Giving each process one client would delete the watch on settings, and keep apart whatever else tasks leave.
It was tried in `b7b395f3`, with a template and shared libraries from the second client on: `Files.only_for` returns
every task's session. `benchmarks/many_clients.py` has 600 clients take turns at jobs of four tasks. These are
medians in ms, as ranges over three alternating runs on an idle machine of 32 cores.

| Each job | Shared | Apart: 4 workers of 1 slot and 256 MiB | Apart: 2 of 4 slots and 4 GiB |
|---|---|---|---|
| Imports nothing new | 9 to 11 | 37 to 43 | 22 to 25 |
| Imports pandas, which the template has | 9 to 12 | 54 to 62 | 23 to 27 |
| Imports SQLAlchemy | 7 to 11 | 278 to 361 | 284 to 354 |
| Runs beside a large job | 11 to 17 | 72 to 79 | 26 to 28 |
| That large job, in seconds | 8.4 to 8.9 | 9.2 to 9.6 | 9.0 to 9.3 |
| Has a plugin whose set-up takes 0.5 s | 9 to 12 | 562 to 571 | 573 to 583 |

A spare fork could hide the first row, but no import or set-up. Every small job would pay those again on
each worker, so a plugin that takes a second would alone break the goal for small jobs. Each client in a task has
a session too, which would multiply processes. So clients still share until a task changes a watched setting.
What went is taking settings back for [a visitor](bugs/visited-module-loses-its-setting.md). Reloading in place stays, since one client needs
it for modules that its own set-up has imported.

## The rule of 0.5

Each teardown follows one set-up, in the same process. The only question is which processes run the
pair. The options were weighed by reasoning about what plugins do, and only the last was built.

| Default | For | Against |
|---|---|---|
| Once for a worker | As on Dask; one copy | Rows that tasks gather never reach the teardown. No search finds all of them, so some losses would be silent |
| Each process, if there is a teardown | No row is missed | A large table is copied for each slot; `open(path, "w")` empties a shared file; a scratch folder goes with the first process |
| Once, and a process that has rows sets itself up again as it ends | One copy | A set-up that is run only to balance a count, on rows that belong to another object |
| Each process, unless set-up shows that it should not be repeated | Both failures are loud | A table of defaults to learn |

The exceptions are a large set-up, one that has a folder for the whole worker, and one whose repeat
finds its port or file taken. A task that adds to such a plugin fails. `scope` overrides all this.

That search began by listing where rows may be: two levels of lists and queues. It missed an Avro
writer's block, a metrics registry, a logger's buffer and an open transaction. Now it follows every
reference from what the teardown's code reads, and lists where rows are not: pools, locks, flushed
files and attributes named as caches. An unknown library then costs an error, and not rows. A native
object shows nothing, so tasks are kept from it, unless the teardown only closes it: that is how a
read-only HDF5 or LMDB file is used. Running the teardown in any process that had changed something was
rejected, as one that drops a table would do so early. Under each name it looks at 2,000 objects, and
of a larger container only at its length. That missed a count in a dict of 3,000. So what the teardown
does more with than close is compared up to 20,000, and tasks are kept from anything larger. Comparing
all of it would touch every member's reference count, and so copy the table for each slot.

- **Size leaves out imports**, which a repeat does not pay again. Otherwise `import pandas` would
  make every gatherer of rows large.
- **A thread that does work wins over size.** A model with a batching thread would hang without it,
  which is worse than using fewer slots. Threads of fsspec and of pools don't count, nor do those of the
  AWS runtime that Arrow starts: reads through its S3 client work in forks.
- **A connection loses to size.** A pooled socket of libcurl's looks like one of libpq's. Pools connect
  again, and a task that meets a closed connection gets a note.

| 400 MiB table, cap of 1,024 MiB | 0.4 | Now |
|---|---|---|
| Beside a sleeping thread, 4 slots: peak | 2,060 MiB | 462 MiB |
| Through s3fs, 8 slots: 200 tasks of 0.2 s | 37 done in 150 s | 5 to 6 s |

### A repeat is not a fresh start

A task process repeats a set-up on top of its parent's. With every teardown making a plugin each
process's, a logging plugin wrote 120 lines for 60, and a patch was applied twice. Forking from before
the set-up would cure both, but later plugins and `client.run` would then not see it. So a plugin is
repeated only if its teardown reads something that could gather, and a repeat's handlers replace the
inherited ones. A plugin that both patched and gathered was still applied twice, so a repeat now takes
the parent's patches off first. Refusing every such plugin was rejected: a wrapper that only times calls
gives right rows. Finding patches takes 45 ms with 2,400 modules loaded, and a repeat looks only if its
parent found one. The first version broke a set-up that patches once behind a flag and then calls what it
has patched, so one that sets a flag keeps its patches on.

A teardown that wrote `f"{worker.name}.json"` left 0 rows of 60: each process emptied the file, the parent
last. Files' dates could not tell that from a rewrite of an earlier run's, nor order two teardowns at
once. So a teardown with rows claims each path that it empties, by a link. One without rows that meets a
claim has lost nothing, which keeps a worker with one process right.

## Why the copies were not charged

The first guess was that repeats ran outside the gate. They did not. A fork that loads its own table
and drops its parent's has the same resident size as before, and the gate took that much to be
inherited still. A task that replaced a table of 300 MiB showed 333 MiB charged and 647 held; 631 are
charged now. What a fork frees is written off what it inherited, until a survey says otherwise.

## Lost rows

A killed process can't tear down. Failing the owner's next task was rejected: it did nothing wrong,
and each cancel would cost one. Workers tell the scheduler, and `unregister_worker_plugin` raises.
`close` raised at first for any lost teardown. That would fail a finished script whose plugin only
closes a connection, whenever a spot machine had gone. So it raises if tasks were seen to add, and else warns.

What each worker's process owes is journalled, in a row that changes a few times in its life. While it
was only in memory, killing the scheduler with its workers lost 36 rows of 40 with no error. A loss is now
just a row whose process is not there.

A worker's last teardowns outlast its link: keeping that open would hold its tasks up for 30 s. It opens
a second link, says what is at stake, and then what was lost. If that link just closes, it was killed.

The first test with a hot value lost 9 rows of 40: a process that could not become a holder was killed
while it waited for the answer. It now leaves its task first. Five users who replaced their plugins at
random then showed about one teardown in 200 missing: a process that was ending had a fixed loan of
memory, and waited for more until it was killed. It is now granted what it asks for, and two such runs
paired all of 815 and 941 set-ups.

## Files

No one offset suits a file that is read and written: shared, reads race; apart, writes overwrite. So
forks read it and can't write. Leaving it shared on a worker with one slot was rejected, as a program
would then work until it got a second. An audit hook could refuse a repeat's truncation, but it can't
be removed, and it would slow every `id()` in tasks. The gate's `open` does that in a few lines.

Parquet's writer never seeks or asks its position: it counts its own bytes, so its index would omit
tasks' rows. It is known by a reference to the Python file that no Python object accounts for.

## Users

A user with a token has a line of their own: a base and a template, forked from everyone's template.
Switching environment variables between tasks would have been cheaper, but a plugin changes modules too.
A plugin is stored as `OWNER/FILE`, so versions, stamps and quotas needed no change. Revoking uploads an
empty mark, which reaches a worker that was away.

Lines are evicted like results. Judging by time whether one was wanted made three tables that
did not fit together take 53 s and then fail a task; looking at the queue takes 3 s. A call of
`client.run` is never repeated to rebuild a line, as it may have had an effect, so its callers' tasks
fail if it is evicted. A line that can't begin again makes an operator's later call for itself, if the
first call was seen to keep to its process. The mark of effects alone would not do, as it misses a
database driver's `INSERT`: so any `connect`, or a connection left open, rules a call out. So does its
size, or a table would be held once for each user.

## The rules in detail

### Scopes

The parent runs `setup`, and at the end `teardown`. The plugin's `scope`, or a preload's `dask_scope`,
says where tasks run. So does the attribute `scope` of a function given to `register_worker_callbacks`.
The first row that applies decides.

| The plugin | Tasks run in | Slots used |
|---|---|---|
| Has `scope = "process"` | Forks, which each run both methods too | All |
| Starts native threads that can't be forked (polars, JAX, Go) | The parent | One |
| Has `scope = "worker"` | Forks, which inherit it. No teardown sees what tasks did to it | All |
| Has a teardown, a `__del__` or an exit handler, or leaves a working thread, or a connection and under 100 MiB | The parent | One |
| Any other | Forks, which inherit it | All |

### Tasks in the parent

| While a plugin is tied | Result |
|---|---|
| `client.run`, registering or unregistering | It waits for the running task, and raises `LimitExceeded` after 30 s |
| A task waits for its children, or for a lock, a queue or an event | After a few seconds, queued tasks go to other workers. If none takes them, its descendants run as its [guests](guests.md). Others fail with `ClusterFull` after `full_timeout` |
| Tasks must run at once, as a gang's ranks do | Each needs a worker of its own |
| Tasks take a large [shared input](../docs/guides/shared-data.md) | Each loads it |
| A task changes a setting, such as an option of pandas | Other clients' tasks see that |
| A task crashes or outgrows the cap, or is cancelled and then waits or runs on for 60 s | The parent ends, as a Dask worker would. All plugins are set up afresh, and what `client.run` did is lost |
| A [script](../docs/guides/submitting.md) or a replay runs | It has a copy, as of the latest setup. If the plugin has a thread, a replay fails |
| It is an operator's, and a user has setup of their own | That user's tasks fail |

### A setup in each process

Under `scope = "process"`, a task process gives both methods a worker whose `name`, `id` and `address` have a random suffix,
though they compare equal to the real ones. Its `local_directory` is the process's own, with links to
uploaded files and to what inherited setup left. Tasks see the worker's real name and folder.

If a repeated plugin holds over 100 MiB, and a copy for each slot and the parent would fill half of the
cap, the parent tears its own down at once. `client.run` and later plugins then don't see it.

A task process runs its `setup` on top of the parent's:

- It replaces the first run's logging handlers, environment variables, patches of functions, and
  additions to your modules' lists. If later setup has wrapped such a patch, tasks fail. Any other
  change that must not be made twice needs `scope = "worker"`.
- If it would empty a file that is open or has older data, it gets `FileExistsError`.
- Attributes that later setup assigned to the plugin or the worker stay. If that changed a small dict,
  list or set of theirs in place, tasks fail. Any other change in place is not seen.
- It reads its files and servers afresh, so it may find later data than the parent did.
- The coroutines of an `async` setup keep running in a thread until the teardown.

### Teardown

Each teardown gets 30 s, and `cluster.close()` waits for them. Unregistering or replacing the plugin
waits too, except for processes that are running a task or keeping a result.

Under `scope = "process"`, teardowns must append their rows, or save them under `worker.name` or a
random name. Once tasks have changed the plugin, one that would replace or delete another's file, even
by a program, gets `FileExistsError`. So it does for an object, through fsspec, boto3, Arrow or an HTTP
`PUT`. A log can't be told from rows, so it needs a name of its own too. What teardowns send to any
other server is not checked.

Nothing can save the rows of a process that is killed, whether by a crash, for memory, to stop its
task, or with its worker. A worker that stops while its scheduler is away counts as killed. Then, or
if a teardown raises, `unregister_worker_plugin` raises `TeardownError`, and `status` counts it.
`client.close()` and `cluster.close()` raise it too if tasks have changed the plugin, and otherwise warn.

A plugin counts as changed if its attributes, your own modules' globals or a logging handler have,
apart from files and pools of connections. So it does if those hold a native object, or over 2,000
objects.

### Whose tasks it reaches

Preloads, and an operator's setup, reach everyone's tasks in that [environment](../docs/guides/packages.md#versions).
The setup of a user with their own token reaches only that user's tasks, environment variables
included. It comes on top of everyone's, and ends when the user is revoked. Each user may have a
plugin of the same name, and `status` lists them all. An operator may unregister any, with `owner=`
if the name is ambiguous.

A worker sets a user's plugins up when one of their tasks arrives, and again after an operator's
setup. It tears them down when it needs the memory, after 10 minutes unused, or beyond 8 idle users.
A tied plugin, or what `client.run` left, goes only when nothing else frees enough, or beyond 64 users.

Setup never discards a result, or a large value that another user has loaded. So the following tasks
stay in older processes. Those run a later plugin's `setup` for themselves, where it may delete no
file, object or row unless it has a scope. `client.run` passes on only its environment variables, and
warns its caller:

- Tasks that take an unpicklable result. A later plugin that is tied or has the worker scope can't
  reach them, so its owner's tasks there fail. So does a task that would meet another user's setup there.
- Other users' tasks on a large [shared input](../docs/guides/shared-data.md) that is already loaded.
- The tasks of users who have setup of their own, if an operator's call writes a file, starts a
  program, holds over 100 MiB or could reach a server. Any other call is simply repeated for each
  such user, after their setup. Their own environment variables still win.

### What tasks inherit

All of a worker's tasks share `get_worker().local_directory`. An uploaded file is a symbolic
link there, to the task's own version, so give other programs its `os.path.realpath`.

| If setup ran only in the parent, and left | Then in a fork |
|---|---|
| A Python thread | It is absent. It keeps running in the parent |
| An asynchronous fsspec file system, such as s3fs | It works, with a session of its own |
| A connection, or a pipe to a program | It is closed, except after `client.run` on a worker with one slot. The pools of boto3, Arrow and SQLAlchemy reconnect |
| A file that is open to read or append, or a SQLite database | It works, with its own position. Python's and C's files are flushed after each task |
| A Python file that is open only to write | Writes follow those of other processes. `seek` and `tell` raise |
| A Python file that is open to read and write, with a `flock` | Tasks share the lock. Reading and writing raise |
| Any other file that is open to write: `w+`, compressed, a library's, or one given to a native writer such as Parquet's | It has its own position, and writing raises. What a library other than h5py keeps in its own buffer never reaches the file |
| A `threading.Lock` or `RLock` in the worker, the plugin, or a module or object of your own | One task of the worker holds it at a time, even if each process repeats the setup. See [Locks](../docs/reference/what-a-task-may-rely-on.md#locks) |
| An `itertools.count` in such a place | No two of the worker's processes draw the same number. Any other counter, and any random name, is copied to each process, so add `os.getpid()` to names that you make from those |
| Any other lock that one of its threads holds | Tasks wait for up to 5 s, and then find it free |
| Native threads that can't be forked | Each task process repeats the call of `client.run`, and you are warned |

### When setup fails

| Failure | What happens |
|---|---|
| It does so on a later worker, or in a task process | Its owner's tasks there try it again, and fail with its error if that fails too. Other users' tasks run |
| A copy for each slot would not fit | Fewer slots are used |
| It hangs | Its owner's further setup waits, and tasks run without it. On a worker that joined later, tasks wait too. `unregister_worker_plugin` ends that |
| A worker's disk refuses an uploaded file | Tasks wait for up to 30 s. Then that user's tasks there fail until it is stored, and others' run without it |
| The processes that kept what `client.run` did have all ended | The caller's tasks fail on that worker, until `client.run` is called again |
