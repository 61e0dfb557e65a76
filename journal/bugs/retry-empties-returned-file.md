# A task's second run empties a returned file that is open for reading and writing

Status: fixed

- **Found by:** a test of the fix for [spent generators](second-run-reads-spent-generator.md)
- **Showed as:** A task returns `open(path, "w+b")`. A second writes to it. A third raises and is tried again, and the file is then empty. With `"wb"` it has both rows.
- **Cause:** `is_used_up` in `task/staying.py` counts every readable file, so the task that opened it runs again.
- **Fix:** A file that is open for both is never opened again. Its process notes where each task began in it, and puts a second run back there. [Counting takers](../live-objects.md#second-runs) has since replaced this.
- **Cost:** none
- **Test:** `tests/cluster/test_used_values.py::test_a_retry_keeps_what_an_earlier_task_wrote`
