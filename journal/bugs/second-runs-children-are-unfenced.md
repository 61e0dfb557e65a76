# What a second run did through its client was not fenced

Status: fixed

- **Found by:** an independent test of the operator's tools
- **Showed as:** After a lost worker or a restore, a child task cleared a later job's folder, `once`
  tasks and `to_sql` repeated, and a variable and a dataset went back to old values.
- **Cause:** Children are new tasks, and only a task that may have finished was fenced. Names were
  not checked.
- **Fix:** A fenced run's client marks its tasks `Options.fenced`, which is journalled with them.
  The run is stopped before it submits a `once` task or a writer with notes, or changes a name that
  it did not make.
- **Cost:** One field in the protocol and the state folder. At first it also [stopped harmless
  work](fence-stops-harmless-nested-work.md). `retry` of a restored parent does not lift a fence that
  stopped its child: the job must be submitted again.
- **Test:** `tests/cluster/test_fenced_children.py`
