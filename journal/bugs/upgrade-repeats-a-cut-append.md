# An upgrade started an append again that had been cut short

Status: fixed

- **Found by:** an independent test of a 0.4 cluster that was stopped in the middle of `to_sql` and `to_csv(mode="a")`
- **Showed as:** The rows that the cut task had added were there twice, with no error. A `to_csv` with the mode `"a"`, and any writer whose function was a literal, were not marked at all.
- **Cause:** The upgrade marked old appends `once`, but no old folder says which had begun. It looked only in payloads, and only for the modes `"at"` and `"ab"`.
- **Fix:** Every unfinished append counts as begun. At the end of recovery, those whose inputs were never made are cleared: the rows alone can't say that, as they lag a killed scheduler. The first 16 MiB of each lifted function or argument are searched too.
- **Cost:** An append that was only queued fails too, until `retry`.
- **Test:** `tests/upgrade/test_old_jobs.py::test_an_append_that_was_cut_short_waits_for_its_user`, `::test_a_writer_is_marked_though_its_function_is_a_literal`
