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

## The rules in detail

### Matching

| A client and a worker | Do they match? |
|---|---|
| pandas 2.2.0 and 2.2.3 | Yes, with a warning |
| Only one of them has pandas | Yes |
| Different versions of any other package | Yes |
| pandas 2.2 and 2.3, or Python 3.12 and 3.13 | No |
| pandas 2.2 and 2.3, with `Client(ignore_versions=["pandas"])` | Yes, at your own risk |
| Only one has a [name](../docs/guides/packages.md#versions), or the names differ | No |

If several environments match, the client gets the one with most of its packages, and then the one
with most workers. It keeps that one while it has tasks or results, even across a scheduler restart.
If those workers all leave, only workers with every one of their versions can replace them.

| If no worker matches, and | Then the job |
|---|---|
| The cluster has no workers at all | Waits |
| The cluster has had matching workers, or the client gave a name | Waits, and the client and `status` say why. After `environment_timeout` (10 minutes), it fails with `EnvironmentMismatch`. Its lost results are still made again when such workers return |
| It never had any, or they have been upgraded | Fails at once, or 30 s after the first other worker joins |

After `slackwater environment risk --users ann bob`, new tasks from anyone else fail there with
`EnvironmentMismatch`, and others' new uploads and personal plugins don't reach its workers. What they
had submitted or uploaded before stays. An operator gets in with `Client(name="ann")`. Results are
[not private](../docs/reference/security.md#what-is-protected).

If a worker returns under the same `--name` and is the first to have its later versions, its
environment counts as upgraded. The new workers inherit the team's plugins, and recompute its
published results if those are lost. A plugin that is registered again with the later versions
replaces the inherited one only there. Clients with the earlier versions are refused, and an
unfinished job waits for workers with its own versions.

Workers with new names are taken to be another team's. Plugins must then be registered again, and a
client is warned of any that no longer reach a worker.

Functions that were pickled by value, such as a script's lambdas and plugins, don't survive a change
of Python. Whatever needs one fails with an error that names both versions, until it is submitted or
registered again.

| What | Where it applies |
|---|---|
| Tasks, including shuffles, retries, recomputation and nested tasks | The client's environment. A `workers=` that names only other workers is refused. A `resources=` that only others have waits, with a warning |
| `run`, `wait_for_workers`, `scheduler_info`, `nthreads`, `replicate`, `rebalance` | The client's environment |
| Plugins, even an operator's | The workers that match the client. Each environment may have a plugin of the same name. Use `--preload` to reach all |
| Fair shares, `--min-slots` and `--max-slots` | Each environment separately |
| Scaling | `adapt` follows its own workers' environment. In `status --json`, each of `environments` has its `wanted_workers` |
| Spare copies, and the results of a retiring worker | Any worker, since it need not unpickle them. Quotas are for the whole cluster |
| A dataset, or a value in a `Variable` or `Queue` | Loading it raises `EnvironmentMismatch` if it contains futures, or a library's objects, from another version. `get_dataset(name, allow_unlike=True)` tries anyway. If your versions are later and no worker has the earlier ones, you are only warned |
| `run_on_scheduler`, XGBoost's tracker and Optuna's storage | The scheduler's environment, which needs those libraries. A call with code or objects of another version is refused |
