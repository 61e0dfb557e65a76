# Optuna's `DaskStorage` lost its trials when the scheduler restarted

Status: fixed

- **Found by:** an independent review of 0.3's promises
- **Showed as:** Every call raised `DataLost`.
- **Cause:** The studies were a plain object in the process beside the scheduler.
- **Fix:** With no database they are Optuna's own `JournalStorage`, over a log in the state folder.
  A URL is noted there, and opened again. A storage object that the user gives is still not kept.
- **Cost:** Each change is a write to the state folder, and stays until it is cleared.
- **Test:**
  `tests/libraries/test_orchestrators.py::test_optuna_shares_a_study_between_tasks_and_across_a_restart`
