# Of two tasks that outgrow a worker together, one starts again

Status: fixed

- **Found by:** an independent review of 0.3's promises
- **Showed as:** Two tasks each write to a ledger and then grow to 300 MiB, on a node of 512 with
  two slots. The younger is ended and run again, so its line is written twice.
- **Cause:** Neither's need is known before it grows. Once both hold part of the memory, only the
  end of one frees any (`core/worker/grants.py`).
- **Fix:** The worker now hears of an effect while the task runs. Such a task waits rather than grow
  beside an older one, is the last to be ousted, and then fails with an error instead of starting
  again. So the two above each run once, and finish.

  No order of running or granting can always let both finish. In the test, each task must hold 90 MiB before
  either goes on, and then needs 160, of 227. Running one at a time would deadlock them. So one
  task's memory has to leave while the task lives, and that needs swap or the like of it.

  Doing that in the process was built as a prototype: the waiting thread writes the heap and the
  large maps to a file, gives their pages back, and reads them in again later. With one thread it
  kept the data in 4 of 4 runs, and took 0.2 to 0.4 s for 165 MiB. With a second thread inside
  `zlib.compress`, that thread gave a wrong answer in 2 of 3 runs, as it read zeros. Other threads
  can't be held by signals, which a task may block, and `SIGSTOP` holds the one that must do the
  work too. So it was not kept. A version for tasks with no other thread and no child is untried.

  Two such tasks on `distributed` each wrote their line four times, and
  both failed with `KilledWorker`. With `resources` that keep the two apart, each runs once and finishes.
- **Cost:** A task that has written any file or started any program may fail for want of memory where
  it used to start again. `repeatable` or `retries` allows that. The first such tasks of a kind grow one at a time.
- **Test:** `tests/cluster/test_strays.py::test_of_two_tasks_that_fit_only_one_at_a_time`, `tests/core/test_unfinished_effects.py`
