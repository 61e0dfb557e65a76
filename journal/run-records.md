# One record for each run

## The problem

The scheduler inferred a run from three tables, and one counter, `Cluster.strays`, kept a task from
starting for six reasons. The invariants accepted any key in it, so a count that was never taken
back looked like a task that rightly waits. `Outcomes.start` also finished tasks, for three reasons
that concern only second runs.

## What was done

- A run has a number, which goes out in `Run` and `Recall` and comes back in `Done`, `Erred`,
  `Returned` and `Register`. A later scheduler adopts it. A report of another number ends no run.
- It has one `Attempt`, from its assignment to its end. `state/attempts.py` has the stages, and a table
  for each event.
- A wait has a name (`Wait`). Each part lists those that it is going to end, and `invariants.validate`
  compares the lists with the record.
- `may_have_run` is the one test on a first run's way out. All else is in `second_runs.py`.

The stage `NOTING` paid at once. A `once` task is sent only after a write, and may be taken back
meanwhile. The first version faked a `Returned` for that, and failed a task whose worker was lost
before it was sent. Now such a run just ends.

After a restart, every task was given a count until the old leases ran out. Now a set is kept, and
only a task that comes up for a slot gets a wait.

## What was left

Copies still carry no run's number, as the spill folder's catalogue has none. So `Task.sent_to` still
says whose late copy may count, and `Fact.REMAKING` still holds a process.
