# Rows that 0.2 had cut for a shuffle lost their index

Status: fixed

- **Found by:** an independent review of 0.3's promises
- **Showed as:** A shuffle that was half done at an upgrade gave row numbers for a `MultiIndex` or
  an index of objects, with no error.
- **Cause:** 0.2 sent every level of such an index as a flat column. 0.3 no longer did, and ignored
  those columns.
- **Fix:** A flat piece with no form of its own has its index's levels read, whatever their kind. A
  piece with columns left over raises.
- **Cost:** None.
- **Test:**
  `tests/upgrade/test_old_values.py::test_rows_that_were_cut_before_an_upgrade_keep_their_index`
