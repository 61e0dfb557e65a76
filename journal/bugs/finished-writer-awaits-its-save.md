# A writer that had been reported finished ran again

Status: fixed

- **Found by:** killing the only worker as soon as `wait` returned, for calls that append a row and
  return 5 KB
- **Showed as:** 3,528 rows for 2,000, and 38 for 20, with no error.
- **Cause:** Such results were copied to the scheduler one file at a time, about 400 a second on a busy
  machine, and short tasks outrun that. Only `gather` waited for the copy.
- **Fix:** A future stays pending until its result is saved, and that is in the journal. `wait` for those
  2,000 took 5.1 s, where it had taken 1.6 s, before [saves were batched](../saving-in-rounds.md).
- **Not done:** A kill before then still repeats the tasks that wait to be saved. Sending results of a
  few KiB in their reports would end most of that queue, but a worker's ledger would have to count them.
- **Test:** `tests/cluster/test_unseen_effects.py::test_a_writer_that_is_said_to_have_finished_does_not_run_again`
