# A store's outage of 20 s loses a published dataset for good

Status: fixed

- **Found by:** an independent test of the memory manager
- **Showed as:** A marked loader ran again while its object could not be read, and differed. The
  intact object was deleted afterwards.
- **Cause:** The dispute replaced the checksum, so the object no longer counted as needed.
- **Fix:** A marked task does not run again while the store may have its result. If it does after a
  restart, [the original is withheld and kept](second-run-deletes-a-dataset.md).
- **Cost:** Its readers wait until the store is back, the object proves lost or `holder_timeout` has
  passed. In the last two cases it runs again.
- **Test:**
  `tests/scenarios/test_store.py::test_a_task_with_an_effect_does_not_run_again_for_an_outage`
