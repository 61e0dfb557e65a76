# A failing task or a set-up reads the lost run's output unseen

Status: open

- **Found by:** an independent test of restarted scripts
- **Showed as:** A script got a count from a file through a task that raised, or through `client.run`. It removed the file, and had a task write the count plus one. After a restart it started over and exited with 0, and the count had gone up twice.
- **Cause:** `task/slot.py` lists what a task has read only if it returns a result. The reads of `client.run` are not checked against what is still to be cleared.
- **Fix:** None yet. It is a gap in [the check for reads before a clearing](starting-over-reads-the-lost-runs-output.md).
- **Test:** `tests/recall/test_lost_output_reused.py::test_what_a_worker_reads_first_is_not_used_twice`
