# A plain user could empty another's queue

Status: fixed

- **Found by:** an independent review of 0.3's promises
- **Showed as:** `slackwater shared --clear` deleted the values.
- **Cause:** Only variables had an owner.
- **Fix:** Each value in a queue belongs to the user who put it. Those that 0.3 stored have no
  owner.
- **Cost:** None.
- **Test:**
  `tests/core/test_unconfirmed_steps.py::test_only_its_owner_or_an_operator_empties_a_queue`
