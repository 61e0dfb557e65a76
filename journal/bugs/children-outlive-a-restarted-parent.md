# A restarted parent's old child goes on writing beside the new one

Status: fixed

- **Found by:** an independent test of the core
- **Showed as:** A task waits for a child that empties a file and writes 150 rows to it. The parent's
  process or worker is killed, or the parent gives way for memory. It starts again with a new child,
  while the old one runs to its end. The job finishes with 218 to 288 rows, and no error.
- **Cause:** Two ways round the stopping of children. When the parent's process was seen to end, its
  child was deserted, given 60 s to finish its file, and forgotten, which took it off its parent's
  list. And a worker started a crashed or ousted parent again without asking the scheduler.
- **Fix:** A forgotten child stays on the list while its run, or a child of its own, may go on, and
  is then stopped as if cancelled (`core/scheduler/tasks/offspring.py`). A worker restarts a task that
  had a client only when the scheduler answers its `Restarting`. It keeps the task meanwhile, as
  giving it back would lose the count of restarts and what was learnt of its memory.
- **Cost:** Such a restart takes a round trip, and up to 5 s more if a child is writing a file. One
  new message between workers and the scheduler.
- **Test:** `tests/core/test_offspring.py`
