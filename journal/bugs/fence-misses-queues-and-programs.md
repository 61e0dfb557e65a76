# A second run's queues, events and programs' clients are not fenced

Status: fixed

- **Found by:** reading the fence, and an independent test of the fixes to second runs' children
- **Showed as:** With no error, a second run puts its item on a `Queue` again, takes one that was
  meant for later work, or clears an `Event` that has been set since. A program that it starts, and
  gives a token, overwrites later files and variables through a `Client` of its own.
- **Cause:** Only variables and datasets ask `writes.changing_name`. And `writes.page` is set only in
  a task's process and its forks, so another program's client doesn't know that it is fenced.
- **Fix:** A client finds its task through the gate, even in a program, and names it in each
  request. The scheduler stores which families gave each value, and judges each change as it makes
  it (`core/scheduler/naming/authorship.py`). A `put` that the first run made is skipped.
- **Cost:** A field in stored values, and 8 bytes of journal for each distinct item that a task puts.
  A second run fails with `DataLost` if it takes from a queue that others use, or puts a new value
  there, such as the time. Annotating it `repeatable` avoids that.
- **Option that lost:** Stopping every `put` would fail each task that reports progress by a queue.
- **Test:** `tests/cluster/test_fenced_families.py::test_a_second_run_disturbs_nothing_that_came_later`
