# A task's second run empties a returned file that is open for reading and writing

Status: open

- **Found by:** a test of the fix for [spent generators](second-run-reads-spent-generator.md)
- **Showed as:** A task returns `open(path, "w+b")`. A second writes to it. A third raises and is tried again, and the file is then empty. With `"wb"` it has both rows.
- **Cause:** `is_used_up` in `task/staying.py` counts every readable file, so the task that opened it runs again.
- **Fix:** not tried. Sparing writable files would have a retry read on from where the first run stopped. Putting a seekable file's position back, in place of making it again, should cure both.
- **Cost:** none
- **Test:** `tests/found/test_returned_files.py::test_a_retry_keeps_what_an_earlier_task_wrote`
