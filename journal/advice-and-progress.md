# Advice and progress that follow the work

Jobs with known causes were run on four one-slot workers on four cores, and what the dashboard said
was compared with what they did. Each figure is from one run on a shared machine.

## Progress

A merge of two frames of 45 million rows showed 90% after 2 s of 7, and no time left. One group with
no finished task turned progress into a count of tasks, and a count or a write ends in such a group.
The reads were 512 of 719 tasks, and a fifth of the time.

| For a group with no finished task | Result |
|---|---|
| Count tasks, for the whole job | The count: 27% after 1 s, 90% after 2 s, and 68% after 5 s. The write never had a time left |
| Guess, and let a reader of an exchange cost as much as the costliest stage | The write, of 9 s: 29% with 6.3 s left after 3 s, and 65% with 3.0 s left after 6 s. But the count showed 3% after 1 s, where the reads alone were a third done |
| The same, with no task guessed at over 8 times the usual | Still 3%. The wrong guess was that a lone survey, which also reads an exchange, was to blame. The bound stays, since one did count as a whole stage |
| The same, but a running task's time counts only for itself | Chosen. One side's first task was importing pandas for over a second, and its 63 siblings had been expected to take as long |

The count, of 7 s, now reads 5, 46, 28, 46, 68 and 87%, a second apart. So a job's first second in
fresh processes is still low, and the guess for the merge is high until one has finished.

Any other such group is guessed at the job's usual task. A time left is given only while at most a
fifth of what is left is guessed. Progress is not kept from falling: a bar that held a wrong 50%
would hide the correction.

### Stages

The fifth was not enough. Four merges after a hundred reads are guessed at 4% of the job, so the bar
showed the reads' share as the whole, and fell when the first merge took 200 times as long. Now any four
untimed tasks of one kind make it a guess. Meanwhile screens show what is known: the stage, the share of
its tasks, and the time left in the kinds that have begun. In one merge of 3.5 s, the first estimate
for a stage was 7 s where it took 1, as processes were still starting, and the next was right.

A module that took 1.5 s to import made a straggler of the first task in each process, since the clock
of imports takes any gap over 0.1 s for the task's own work. The profiler's samples show which it is, so
the larger of the two now counts.

## What running tasks wait for

48 tasks that each wrote and synced 128 MiB were told that more slots would help, because the only
question asked of a thread was whether it computed. The same byte of `/proc` says whether it is in an
uninterruptible wait, which was so in 86% of looks. That does not prove that the disk is saturated, so
the advice says what would help more, and not that slots would do nothing. A sleep and a wait for a
server look alike, and get advice with a condition.

## Stragglers

The share of looks on full cores is for the whole job, so its busy start had "more machines would
help" added to a sentence about one slow task. That is no longer said when the job is mostly narrow,
or while a straggler runs beside idle slots.

One task that takes ten times as long as any sibling keeps work from its worker for twice its time.
After a straggler of 6 s, 40 sleeps of 1 s took 13.1 s. The rule is there for a worker that is 100
times slower ([sick machines](sick-machines.md)), so it stays, but ends with the straggler's group.
The sleeps take 10.1 s. `heavy-tail`, `few-long`, `slow-tasks`, `stuck-worker`, `uneven-night` and
`healthy` in `benchmarks.placement` are unchanged. The price is that a worker which really is sick
gets a task of the next wide stage, which then condemns it.

## Banners

Thrashing was judged by the totals since the scheduler started. So its banner never went, and after a
night of ordinary copies could hardly have come. A window of time would need its own series, and name
no one. Copies made again are now charged to a job as other copies are, and the banner names running
jobs. The banner for failed policies had the same fault, and now lasts while one keeps failing.

## Machines

They were first sorted with any that had a troubled worker on top. With 2,000 made-up workers, of
which 1% were paused, that hid two of the five machines that were spilling. Now it takes half of a
machine's workers.
