# A scattered value stays lost beside a standby's whole copy

Status: fixed

- **Found by:** an independent test of the core under faults
- **Showed as:** The leader's file is damaged, and is read while the standby is away. The dataset
  gives `DataLost` even after the standby is back in step.
- **Cause:** `Relay.restore` fetched only ready results, and only a worker's copy could take the
  failure back.
- **Fix:** A failed literal is restored too. Each check of the files revives any lost one that is
  whole, with the tasks that failed for it. A read during the standby's absence still gives
  `DataLost` after 8 s.
- **Cost:** One more pass over the literals' records in each check.
- **Test:** `tests/standby/test_lost_literals.py`,
  `tests/core/test_folders_copies.py::test_a_lost_literal_is_back_for_good_once_it_is_mended`
