# Several environments on one cluster

## The problem

Workers with pandas 2.2.3 and 3.1.2 shared a join, which failed inside pandas. A Dask 2026.8 client
on 2027.1 workers was warned, and then failed `da.ones(...).sum()`. Another minor version of Python
was refused by the scheduler, which never opens a payload.

## Where to confine a job

Only the last was built. The others were judged from the code.

| Option | Verdict |
|---|---|
| A resource or a list of workers on each task | Such tasks leave the native path, and lose lanes and teams |
| A test in each rule of placement | Idle lists, samples, teams' layouts and shares would all count workers that a job can't use, and each new rule must remember the test |
| A `Placement` for each environment | A rule sees only its own workers, so teams, shares and stealing are sized right with no change |

A task pays two look-ups of an interned string and one comparison of addresses, and a turn pays a few
more Python calls. `benchmarks/scheduler_alone.py --workers 200 --tasks 300000 --pace-ms 4`, in turn on
four cores of a shared machine:

| | Deciding, µs a task | Seconds |
|---|---|---|
| Before | 13.6, 13.5, 13.6 | 7.4, 6.7, 6.7 |
| After | 13.0, 14.5, 14.9 | 7.1, 6.8, 6.7 |

The link processes, which did not change, ranged from 12.5 to 13.9 µs in those runs. So a cost of a
few percent can't be told from none.

We guessed that nothing could cross once the placements were apart. A test with random options and
inputs from the other team failed on four seeds of six. Merely asking for a foreign holder's backlog,
to compare it, made one, and put that worker among those that are sampled. The cluster's list of slow
workers was a second way in, found by reading.

Copies are not confined. A worker never opens what it only holds, and a team's last worker can then
retire with nothing lost.

## What matches

| Rule | Why not, or why |
|---|---|
| Every package is equal | No laptop would match |
| Only names that users give | Unlike workers that no one has named would still share a join |
| Minor versions of Python and four libraries, where both sides have them | Graphs and exchanges pickle those libraries' insides. A name covers the rest |

That rule is not transitive: a client with no pandas matches both teams. So workers are grouped by
equality, and a session is given one group, which is journalled.

## Waiting or refusing

A team's workers may be restarting, or not yet started by an autoscaler. So a job waits if the cluster
has had a match or a name was given. At first a job that came before any worker also waited the whole
ten minutes. Following the manual did just that, as the client beat the workers by a moment. It now
waits 30 s.

## Upgrades

To the scheduler, a team's upgraded workers look like another team's. Treating them so broke two
things that worked: a published result was made again under a later pandas, and plugins reached the
new workers. Letting any later environment inherit would give one team's plugins to another whenever
the first is scaled to nothing. The manual already has workers restarted under the same name, so that is
the sign, provided that no other worker had those versions before.
