# One client's `restart` and `run` wipe a module that only the workers have

Status: fixed

- **Found by:** an independent test of [the earlier fix](anothers-restart-wipes-set-up.md)
- **Showed as:** A client's `run` loaded a model into a module that was only on the workers' disks. Another edited an unrelated module, and called `restart` and `run`. The first one's tasks then gave 2 for 22, with no word.
- **Cause:** A module counted as a client's only if its edition named it, and an edition names only what the client can find.
- **Fix:** Only the modules that the restarted client's calls [really import](../what-a-job-has-imported.md#after-restart) are renewed for others.
- **Test:** `tests/recall/test_editions.py::test_restart_and_run_heed_a_module_that_no_edition_names`
