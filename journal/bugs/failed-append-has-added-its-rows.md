# An append raised though it had added its rows

Status: fixed

- **Found by:** an independent test of the connectors
- **Showed as:** The script's next try added them again.
- **Cause:** The answer to the commit was lost, and the repeated request was refused. An error in
  the last note or in the clean-up did the same.
- **Fix:** After an error the object is compared with the parts, and the append returns if it has
  them. Nothing after the commit raises. If the store does not answer at all, the error says that
  the object must be checked. On a disk the file is cut back.
- **Test:** `tests/objects/test_single_csv.py::test_an_append_whose_answer_is_lost_returns` and the
  two that follow it
