# A nearly full worker lists only some of its results after an upgrade

Status: fixed

- **Found by:** an independent test of the fixes to the scheduler's core
- **Showed as:** A catalogue with no note of its cap is listed only up to the old limit: about 99,400 results at 128 MiB, where a worker holds 114,000.
- **Cause:** Earlier releases did not note the cap in the spill folder, so a start assumes that it may have shrunk.
- **Fix:** With no note, all is listed if a running worker with this cap could have held it. Any more shows that the cap has shrunk.
- **Cost:** One more reading of the catalogue, at the first start.
- **Test:** `test_all_is_listed_from_a_folder_that_notes_no_cap` in `tests/runtime/test_spill.py`
