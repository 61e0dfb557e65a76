# A shuffled dataset from 0.2 could not be made again

Status: fixed

- **Found by:** an independent review of 0.3's promises
- **Showed as:** `ResultDiverged` for every kind of dataframe exchange, once its blocks had to be
  recomputed.
- **Cause:** Blocks and outputs are laid out otherwise since 0.3, and 0.2's checksums still bound
  them.
- **Fix:** A batch knows the format of the folder that first had it. The checksum of a block of
  format 1 or 2, or of a frame made from one, no longer binds. What came from it is redone, unless a
  user has some of that, which is then kept. Other old results are still compared exactly: a task
  from formats 1 to 3 stores views and masked arrays as its release did.
- **Cost:** If such an exchange of 0.2's has an unseeded source, and a user has read from it, a
  difference in its first recomputation goes unnoticed.
- **Test:**
  `tests/upgrade/test_old_values.py::test_what_a_user_has_seen_is_made_again_unless_it_really_differs`
