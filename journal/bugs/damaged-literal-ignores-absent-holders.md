# A damaged scattered value fails at once, though its holders are only away

Status: fixed

- **Found by:** an independent test of the core under faults
- **Showed as:** Its file is damaged while both holders are frozen for 15 s. A task that takes it
  gets `DataLost`.
- **Cause:** `Absences` left literals out, and `_literal_damaged` looked only at present holders.
- **Fix:** They are remembered like other results. `Failures.fail_damaged` fails none while a holder
  may return, and readers try again meanwhile. The same goes for a shelved result's row.
- **Cost:** `DataLost` comes up to `holder_timeout` later,
  [even with no worker](damaged-literal-waits-with-no-worker.md).
  A stopping last worker now also waits for a lost peer that held only literals.
- **Test:**
  `tests/core/test_folders_copies.py::test_a_damaged_literal_waits_for_an_absent_holder_until_that_is_overdue`
