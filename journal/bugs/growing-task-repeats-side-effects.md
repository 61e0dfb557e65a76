# Of two tasks that outgrow a worker together, one starts again

Status: stated limit

- **Found by:** an independent review of 0.3's promises
- **Showed as:** Two tasks each write to a ledger and then grow to 300 MiB, on a node of 512 with
  two slots. The younger is ended and run again, so its line is written twice.
- **Cause:** Neither's need is known before it grows. Once both hold part of the memory, only the
  end of one frees any (`core/worker/grants.py`).
- **Fix:** No order of running or granting can do it. In the test, each task must hold 90 MiB before
  either goes on, and then needs 160, of 227. Running one at a time would deadlock them. So one
  task's memory has to leave while the task lives, and that needs swap or the like of it.

  Doing that in the process was built as a prototype: the waiting thread writes the heap and the
  large maps to a file, gives their pages back, and reads them in again later. With one thread it
  kept the data in 4 of 4 runs, and took 0.2 to 0.4 s for 165 MiB. With a second thread inside
  `zlib.compress`, that thread gave a wrong answer in 2 of 3 runs, as it read zeros. Other threads
  can't be held by signals, which a task may block, and `SIGSTOP` holds the one that must do the
  work too. So it was not kept. A version for tasks with no other thread and no child is untried.

  So it is a limit. Beside it, two such tasks on `distributed` each wrote their line four times, and
  both failed with `KilledWorker`. A task that is marked `once` fails instead of starting again, with
  an error that says why, and one with `resources` that keep the two apart runs once and finishes.
- **Cost:** none
- **Test:** `tests/cluster/test_strays.py::test_of_two_tasks_that_fit_only_one_at_a_time`
