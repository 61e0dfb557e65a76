# One property in place of examples of second runs

Each round had added examples of what a second run may do, and each round's testers then found another way to write.
The rule is now short enough to test as it stands: *a second run leaves every older file, object and table as it was,
and gives the first run's value or an error.* The tests were written from that sentence, before the code.

## On real processes

`tests/second_runs` draws a task from about 200 kinds of step, with earlier and later work on the same two names. A step
may run in a thread, a fork or a child task. All programs share one cluster and one lost worker, which takes about 30 s.
A file's time and inode count as its content, so a rewrite with equal bytes shows. Runs report to the test by a GET,
since a file would mark them. Version 0.5 gave 101 faults in 190 programs.

So that stopping every run can't pass, a program that only reads and writes blindly must give its value, and one whose
result could be saved must not run again.

| It found, in the first replays | Why the examples had not |
|---|---|
| A task that logged, and listed its own scratch files, gave 0 rows of 3 with no error. So did one whose static program was denied its writes | They held their results, which pins the checksum. So did this test at first. A result that nobody has seen may differ, and the fence had become a cause of that |
| A dynamically linked Go program wrote freely | It looks like any dynamic program, but makes its own system calls |
| `exec 3<>file` in bash, a C stream that stayed open, and a program that outlived its task | libc's own writes make no call that the gate sees |
| `Client.run` in a task, and an insert through a temporary view | Neither had been thought of as a write |
| `os.truncate` marked no task, and `pwrite` at a file's end counted as an append | |

About 100 further steps were tried once and not kept, as they need Node, Go programs or Git, or take seconds each. The
second to fourth rows came from those, and have examples of their own.

**Two exceptions are in the test.** A task whose first run changed nothing may create and append in its second, which
repeats nothing. Stopping that would fail any task that logs a line when its process is cold. And an empty folder is no
change.

**One is left out.** A program that uploads to S3 does so again, with a warning, as does any send by a program.

## In the simulator

The simulated gate obeys the fence that the scheduler chose. Any change by a task whose user has heard of its end is a
violation. That alone proved little: 120 seeds had six second runs of such writers, and saving would have left none.
Seeds from 1,000,000 of `--effects` strike a writer's worker just after that news, with several allowances, and have 30
in 40. Before a replay had to match its first run, 14 of 300 put a second run's value beside the first run's file.
One found a result of 24 MiB taken for a small one, since its size was not yet on record, and failed instead of replayed.
