# A result was given up after 30 s though its holder came back

Status: fixed

- **Found by:** an independent review of 0.3's promises
- **Showed as:** The only holder of an unseeded result was frozen for 42 s. A call failed with
  `ResultDiverged`, and a fired task never ran.
- **Cause:** Absence was judged by a fixed time.
- **Fix:** `core/scheduler/tasks/absences.py` waits until the worker is back, its process is seen to have
  ended, another has its name or address, or an operator runs `retire --gone`. Each worker has a row
  in the journal, so the wait outlives a restart. `status` names it.
- **Cost:** If a machine vanishes with such a result, what needs it waits for an operator. The state
  folder has a new kind of row.
- **Test:**
  `tests/core/test_recovery.py::test_an_irreplaceable_result_waits_for_a_holder_that_is_away`,
  `tests/cluster/test_absences.py`
