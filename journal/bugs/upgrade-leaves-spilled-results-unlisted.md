# A nearly full worker lists only some of its results after an upgrade

Status: open

- **Found by:** an independent test of the fixes to the scheduler's core
- **Showed as:** A catalogue with no note of its cap is listed only up to the old limit: about 99,400 results at 128 MiB, where a worker holds 114,000.
- **Cause:** Earlier releases did not note the cap in the spill folder, so a start assumes that it may have shrunk.
- **Way out:** Start the worker with a larger memory limit, as its log says. The other results stay in the file.
- **Test:** `test_all_is_listed_from_a_folder_that_notes_no_cap` in `tests/runtime/test_spill.py`
