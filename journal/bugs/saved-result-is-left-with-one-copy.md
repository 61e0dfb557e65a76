# A saved result was left in the state folder alone

Status: fixed

- **Found by:** `python -m faults`, seed 9000002, in one run of three
- **Showed as:** `DataLost` for a published result, when its worker was killed and its file was removed two seconds later.
- **Cause:** A damaged file is mended from a worker's copy, but nothing restored that copy. After a restart, a result that was only published did not count as a user's at all, so it got no new second copy either.
- **Fix:** A held literal is due one worker's copy, which is restored as `replicate`'s are. A name counts as a hold. A file that can't be mended yet is tried again in 0.25 s, not 2.
- **Cost:** One copy after such a loss. Two faults closer together than that copy takes still lose the result.
- **Test:** `tests/core/test_second_copies.py::test_a_saved_result_that_a_user_holds_is_never_left_in_the_state_folder_alone`
