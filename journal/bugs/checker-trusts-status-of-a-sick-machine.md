# The fault tests excused any second run beside a slow disk

Status: fixed

- **Found by:** a review of checks that had been loosened
- **Showed as:** In a run with no proxies, any task that had finished on a slow machine could run again, if `status` named that machine and anything at all was on its disk.
- **Cause:** Those runs had no wire record, so `left_sick_machine` could not tell which results were stranded.
- **Fix:** `faults/tap.py` records the wire in the scheduler's process, and `left_sick_machine` is gone. These runs now have the same checks of second runs as the others, and of drops too.
- **Cost:** In those runs the scheduler writes each frame to a file.
- **Test:** `tests/faults/test_runs.py::test_a_tapped_scheduler_records_the_wire`
