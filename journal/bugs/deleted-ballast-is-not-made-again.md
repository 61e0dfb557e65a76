# A ballast that someone deletes is not made again

Status: fixed

- **Found by:** an independent test of the fixes to the operator's tools
- **Showed as:** `ballast` was deleted from a running scheduler's state folder, on a disk with room. It had not come back after 16 s with four writes, in 2 of 2 runs. At 005aea11 it came back. Until a restart or the end of a shortage, the scheduler has no room to give up if its disk fills. Nothing is lost.
- **Cause:** Since 07b65531, `Shortage.prepare` trusts `_is_made`, and no longer looks for the file.
- **Fix:** It looks for the file again.
- **Cost:** One `stat` after each write.
- **Test:** `tests/runtime/test_ballast.py::test_a_deleted_ballast_is_made_again`
