# Stacks, profiles and logs while every slot is busy

**Problem.** A task has a process to itself, with no event loop to answer questions. Dask's
`profile()` also looks backwards: users call it after the slow job, so sampling must always be on.

## The profile

| Option | Measured | Verdict |
|---|---|---|
| py-spy 0.4.4, recording each task process | 18 ms of CPU in 5 s at 10 Hz; 0.7 MiB anonymous | Cheap, but it writes its samples only when it exits, and can't tell whose task a sample belongs to. It also needs leave to trace a process that is not its child, which many hosts refuse |
| A timer signal | Not built | It would interrupt system calls in users' C libraries, all the time |
| **A thread that reads the task's frames** | 0.4 MiB; see below | Chosen |

At 10 samples a second, a 50 ms task cost a worker and its task process 1,085 to 1,182 µs of CPU,
against 907 to 1,066 without the thread (three runs each, in turn, on a busy machine). A trivial task
cost the same within the noise. A thousand nodes on a few machines would feel that, so the rate
starts at 100 a second and slows to 4. Samples are weighted by the time since the last, so slowing
adds no bias. Beside a task of pure Python the thread took 1.2% of a core in its first second, and
0.1% after fifteen. The thread sleeps after 2 s without a task.

A frame that the thread holds keeps the task's inputs alive, and a process that refers to an input
after its task is replaced. So a task's end waits for a sample in progress.

## Stacks

That thread can't run while a task is in C and keeps the interpreter's lock, which is the task that a
user most wants to see. `faulthandler` can: its signal handler is in C. The first version
(`30f6bb2`) therefore signalled every busy task process. That was wrong. Sent to a loop of Python
calls from C, 18,331 signals crashed Python 3.11.7 49 times, so one look in 400 at such a task would
have made it start again.

Now the worker leaves a request in a memory file of the process, which the thread answers with its
next sample. Only if three samples go by unanswered is the signal sent: no Python code has run for
that long, so no frame is half made. `py-spy dump` is safe at any time and took 10 ms, but would add
a dependency and the same need to trace.

These questions go over the control link, and not through `client.run`, which starts a parent process
and changes where later task processes come from. Looking must not alter what is looked at.

## Forwarded logs

Dask forwards logs with a worker plugin. On a shared cluster that plugin outlives a script that
crashes, and its handler on the root logger turns `logging.basicConfig` into nothing for every
user's tasks. Here the loggers' names travel with each task, and the handler is there only while that
task runs. The price is that tasks submitted before the call don't forward.

## The rules in detail

### Each call

| Call | Gives |
|---|---|
| `client.processing()` | The keys that each worker is running or has queued |
| `client.call_stack(futures)` | The stack of each running task. With futures, only theirs and those of the tasks that they wait for |
| `client.profile(key, start, stop)` | A tree of where tasks spent their time. It is a flame graph in a notebook, or with `filename=` |
| `client.get_worker_logs(n)` | Each worker's latest 128 KiB: its own log, its tasks' prints and tracebacks, and what they logged to `distributed.worker` |
| `client.forward_logging(name, level)` | That logger's records from this client's later tasks, up to 256 KiB a task |
| `performance_report(filename)` | One file with the profile and the reports of up to 50 of the block's jobs: failed ones first, then the longest |

The profiler samples each task's own thread 100 times a second at first, and 4 times a second after
about ten seconds. Threads and processes that a task starts show as the line that waits for them. A
worker keeps its most recent stacks, in a thousandth of its cap and at most 4 MiB. A worker that
does not answer within 3 s is left out of stacks, profiles and logs.
