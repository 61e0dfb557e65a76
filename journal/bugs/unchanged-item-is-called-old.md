# On an old folder, an unchanged variable or queue was refused as out of date

Status: fixed

- **Found by:** an independent review of 0.3's promises
- **Showed as:** A few changes to other names were enough.
- **Cause:** All variables, events and queues shared 128 stamps.
- **Fix:** The 128 names that changed last have stamps of their own. Only names before those share,
  since what a worker remembers must be bounded.
- **Cost:** Up to 2 KiB more in the folder's row of stamps.
- **Test:**
  `tests/core/test_coordination.py::test_an_old_folder_is_noticed_after_a_wrong_one_and_spares_what_has_not_changed`
