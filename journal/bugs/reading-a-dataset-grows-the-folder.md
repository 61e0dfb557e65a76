# Each reading of a dataset grew the state folder

Status: fixed

- **Found by:** an independent review of 0.3's promises
- **Showed as:** 300 readings of 2,000 parts added 20 MiB, on nobody's quota, and slowed restarts.
- **Cause:** Each hold and release was a fact, which lasts as long as the dataset's batch.
- **Fix:** Such holds have a row for each session and batch, which is deleted with them.
- **Cost:** a new kind of row in the state folder
- **Test:** `tests/core/test_rights.py::test_reading_a_dataset_leaves_nothing_in_the_folder`
