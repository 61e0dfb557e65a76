# Saying where a job's time went

**Problem.** The dashboard showed counters, and a user had to guess which of them explained a slow
job. Workers added up their waits, but for the whole worker, so nothing could be said of one job.
Whatever replaced that had to cost nothing for each task, at three million of them.

## Who measures

| Option | Why not, or what it costs |
|---|---|
| Each task's report carries its waits | Not built. It is work for every task, and a task that is stuck, fails or is handed back reports nothing, which is when a user asks |
| The scheduler shares a worker's totals among the jobs that it has tasks of | Not built. A job that ends between two heartbeats gets nothing, and one user's wait for memory is charged to another |
| **A task carries its group's number, and the worker adds up slot time by group** | Chosen. One more message with each heartbeat, and one when a worker runs dry |

Only the scheduler knows what a job could have used. It keeps a count of each job's runnable tasks,
and looks at it on a tick. What a job wanted and no worker reported is shared out, in order and up to
what each could explain, among silent workers, a lack of room, and other jobs. The rest is
`dispatch`. That remainder is useful in itself: the first job looked at showed a block of it, which
turned out to be placement leaving slots empty to save memory, and is now counted as that.

## Naming the cause

The largest share of slot time is the wrong answer. A straggler takes one slot and most of the job's
time, and on a large cluster a small job is always "mostly idle". So each step of the timeline is
shared among what the job's own tasks were doing in it, and the steps are added up by their length.

Jobs were made slow on purpose in each way, on two workers of two or three slots. Five sentences were wrong at
first:

| Job | It said | The change |
|---|---|---|
| Four tasks that outgrow their worker together | Too few tasks at once | Waits for memory that lead to restarts count with the restarts |
| A `submit` every 0.2 s | No workers | Time with no workers, and time spent on another job's results, are each measured; other empty time is the client's |
| A frozen worker | Ready tasks had not reached a slot | Tasks on workers with an overdue heartbeat are counted |
| Tasks that only import a library | More slots would help | Slot time beyond the tasks' own, and waits for a process, are a cause of their own |
| 42% running, and 22%, 16% and 6% in three waits | More slots would help | Running must have 60% to be named, and a second cause is mentioned |

## Hand-overs that passed for starting

"Slot time beyond the tasks' own" was taken for imports and new processes. It is also the round trip
between a worker and its task process, which on a loaded machine is most of a tiny task's slot time.
A rule for tiny tasks hid that, up to 1 ms of slot time a task. On two cores shared with four busy
loops, 5,000 calls of `abs` took 6.0 to 9.7 s of slots for 0.44 to 0.82 s of their own, and all four
runs were said to be mostly "starting", in processes that had long been up. The first guess, that
earlier restarts had left processes to start, was wrong.

Now a task process reports the time that it spent importing, which it already measured. Tasks are
also tiny if the hand-over took longer than they did, a ratio that holds on any machine. With 4 and
with 16 busy loops, all eight runs said `tiny`.

## Naming a task, and the cores

Means by group said "100 tasks of 0.25 s each" of one task of 15 s among 99 of 0.1 s, and "more slots
would help" whatever the cores were doing.

| Option | Why not, or what it costs |
|---|---|
| The scheduler keeps the longest `Done.seconds` | Not built. It would name a tile or a chain, and nothing while the task runs |
| Each report carries its task's CPU time | Not built. It comes only at the end, and a task with an eighth of a core looks like one that waits for I/O |
| **Task processes time each step, and workers look at their running tasks with each heartbeat** | Chosen. A step of 0.25 s or more is sent only if it is among its group's five longest on that worker. A look asks whether any thread is runnable, which does not depend on the load, and whether the machine's cores were idle |

Progress by task count reached 75% of a small merge at 66% of its time, and 92% at 74%. By slot time
it stood at 56% and 50%, and the time left was within 0.7 s of the truth in all eight readings, of a
6.3 s job. So it can step back, when a new kind of task turns out dearer than was assumed.

| Cost, in CPU time on a busy machine | |
|---|---|
| Timing a task's steps, in its process | 1.0 µs a task |
| Counting reads, in the scheduler | 0.24 µs a scheduled task |
| Taking a worker's look at three groups | 0.9 µs, twice a second |
| A look, in the worker | 29 µs for each of up to 8 tasks, and 146 µs for 32 cores if one computes |
| `status` for 2,000 workers and 101 running jobs | 2.6 ms |

## Cost

Measured in one process, in CPU time, on a busy machine: 2,000 workers that each report three groups
twice a second, 1,801 running jobs of 601 users, and 3 million tasks.

| | |
|---|---|
| Keeping every account | 26 ms a second |
| `status`, and its JSON of 650 kB | 5.9 ms and 0.9 ms |
| The large job's report, and its page | 2.1 ms and 3.3 ms |
| `explain`, for each million tasks, in slices | 68 ms |

The first version (`4bc6f40`) took 200 ms a second there, with a million tasks. It saved each job's
finished report to the state folder, and rebuilt the account from that after a restart. Now the
account's own arrays are saved, at most 50 in a turn, and a look does nothing for a job whose counts
have not changed.

## One page, three places

The job's page, the notebook's view and `performance_report` are one Jinja template that draws SVG,
with no script. Drawing in the browser would have needed a second implementation for the other two.
The dashboard merges each new version into the page node by node. It used to replace whole tables,
and so had to stop updating one while any of it was selected.

## The rules in detail

### Jobs and their reports

A job is one `compute`, `persist` or `map`. Calls of `submit` with one function also form a job,
until one fails or they pause for two seconds. So do the calls inside one `span`, whatever their
function.

`span("name")`, from `slackwater` or `distributed`, names the jobs in its block, and nested spans
give `outer/inner`. A graph that was built in a span has that name, unless it is computed in
another. `compute`, `persist` and `get` also take `job_name=`. `submit` and `map` don't, since they
pass their keywords to your function. Names are cut to 200 characters. An unnamed job is called
after its function or its output.

Causes are weighed by how long they lasted, so one straggler counts for all the time that the job
waited for it. `running` is named only if it took 60% of the time, and nothing else took a quarter.

The cause is `failed`, `cancelled` or `stuck` when time is not the question, and `brief` for a job
of under 0.1 s. `report["elapsed"]` has the seconds for every cause. The clock starts when the
client is handed the graph, so it leaves out what Dask does before that. Workers report their times
twice a second, and the rest is sampled up to 40 times a second.

| In `report["job"]` | Meaning |
|---|---|
| `done`, `left` | The share of work done, and the time left on the slots that the job has lately had. Both are estimated from similar finished tasks, and `done` falls if tasks are added or get slower. While over a fifth of the work left, or any four similar tasks, are of a kind that has not been timed, `is_guess` is true, and screens count tasks instead. No time is given then, nor while a straggler runs or a task can't start |
| `stage` | The kind of task that has most of the work under way: its `name`, the share of its tasks that is `done`, the seconds `left` for the kinds that have begun, and how many wide ones are `to_come`. Screens show it while `is_guess` is true |
| `straggler` | A task that has taken at least 0.25 s, and four times the mean of similar ones. Its imports don't count. The report also lists the five slowest |
| `on_full_cores` | How often running tasks were computing on a machine that was under 10% idle, or held back by a CPU quota. From 60%, the cores are called the limit |
| `in_io`, `asleep` | How often tasks were in an uninterruptible wait, or waiting for the network, a lock or a timer. From 50% `in_io`, disk I/O is called the limit |
| `obstacle` | Why a ready task can't start: no worker has its `resources`, or none that it names is connected. Once nothing else runs, the job shows as `stuck`, though its state in JSON stays `running`. It goes on when such a worker joins |
| `error`, and its `others` | Up to ten different errors, each with its first task and traceback. Past three with the same class and line, the rest are only counted |

The report also names any machine whose CPU, tasks, disk or network was slow while the job ran.

Spilled bytes are charged to the job that made the result, even after it has ended. Copied bytes are
too, until it ends, and after that to the job that reads them. `peak` counts every copy in memory.
Results that are recomputed after a job has ended count as `recomputed`, but add nothing to its
time.
