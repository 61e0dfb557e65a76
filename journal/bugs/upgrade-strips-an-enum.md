# After an upgrade, loading two old results stripped a script's Enum of its members

Status: fixed

- **Found by:** an independent test of the operator's tools
- **Showed as:** A task loaded several partitions that version 0.4 had stored, and returned their items. It failed with
  `the task's result can't be pickled (KeyError: 'R')`.
- **Cause:** Version 0.4 gave each member a version, but its pickles leave members out of the class's attributes. So a
  member with a later version was taken to be deleted.
- **Fix:** `tallies.with_later_parts` leaves members alone.
- **Cost:** none
- **Test:** `tests/upgrade/test_old_classes.py::test_an_enum_keeps_its_members`
