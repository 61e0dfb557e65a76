# A shuffled dataset from 0.2 could not be made again

Status: fixed

- **Found by:** an independent review of 0.3's promises
- **Showed as:** `ResultDiverged` for every kind of dataframe exchange, once its blocks had to be
  recomputed.
- **Cause:** Blocks and outputs are laid out otherwise since 0.3, and 0.2's checksums still bound
  them.
- **Fix:** The tasks that 0.2 finished beside an exchange run 0.2's own code, so their checksums
  bind. At first their recomputation was taken on trust, which missed an unseeded source. See
  [upgrading once](../upgrading-once.md).
- **Cost:** 700 frozen lines. A folder that 0.3 or 0.4 has opened can't say which release made such
  a block, so one of 0.2's counts as different there.
- **Test:**
  `tests/upgrade/test_old_values.py::test_what_a_user_has_seen_is_made_again_unless_it_really_differs`
