# A plugin that reads its table from S3 passes the cap, or stalls its worker

Status: fixed

- **Found by:** moving real work to release 0.4
- **Showed as:** A worker capped at 1,024 MiB held 2,060, and `status` showed it far below its cap. With eight slots it stalled.
- **Cause:** s3fs leaves a thread, so each task process repeated the set-up. The gate took the copy for the inherited table that it replaced.
- **Fix:** Such a table is held once, a fork is charged for what replaces inherited memory, and only as many processes repeat a set-up as fit: see [one rule](../set-up-scopes.md).
- **Cost:** A fork that frees much is overcharged until its next survey.
- **Test:** `tests/cluster/test_set_up_memory.py::test_a_table_from_s3_is_held_once_and_its_client_still_works`, `::test_only_as_many_processes_repeat_a_set_up_as_fit` and `::test_processes_that_replace_an_inherited_table_are_charged_for_their_own`
