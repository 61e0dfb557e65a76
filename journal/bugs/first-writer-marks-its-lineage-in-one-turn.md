# The first writer after a wide shuffle stalls the scheduler

Status: open

- **Found by:** sampling the scheduler's turns in a join of 300,000 files
- **Showed as:** One turn of 0.2 to 0.35 s. It grows with the job, so it would pass 0.5 s from about 500,000 files.
- **Cause:** `note_built_on` marks all that a finished writer came from, which is every source and regrouping.
- **Fix:** None yet. If the walk is sliced, whatever reads the mark or forgets a task must first finish it.
- **Test:** `tests/core/test_long_lineage.py::test_a_writers_lineage_is_marked_a_slice_at_a_time`
