# A second run leaves a finished task's file half written

Status: fixed

- **Found by:** an independent test of the core
- **Showed as:** A task has written its file, and its worker is then frozen or killed, so it runs
  again and opens the file afresh. If the worker returns, the job returns with the original result
  while the file is half written. If the client then closes, or closes after a kill with the result
  already in hand, the second run is stopped and the file stays so. `to_parquet` with
  `write_metadata_file=True` returned after one freeze, and left a part with no footer for good. A
  result of up to 1 KiB, such as `to_csv`'s, needs a restart of the scheduler as well.
- **Cause:** `Claims._judge` finishes the task with the original, and leaves its second run as a
  stray that nothing waits for. `Strays._is_unwanted` and `Lifecycle._release_running` stop a run
  at its client's end, even if its task had finished before.
- **Fix:** An original that returns is put on record, but is ready only once a second run that may
  have begun has finished (`core/scheduler/tasks/reruns.py`). One that was killed is run again. A client's
  end does not stop the second run of a task that has finished before.
- **Cost:** The job waits for that run: at most 60 s and ten times the task's usual time, since a
  second run may wait for ever for what the first one took. Past that the original is used, and the
  run goes on beside it.
- **Test:** `tests/cluster/test_rewritten_files.py`
