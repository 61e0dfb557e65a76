# A task that logs is recomputed with a wrong value

Status: fixed

- **Found by:** an independent test of [replays](../replays.md). It was in no release.
- **Showed as:** A task logged a line, unpacked three files into a folder, listed them and removed them. Its worker was killed before its result was used. The job then counted no rows, with no error. So did one whose static program's writes were denied.
- **Cause:** The line made it a replay, whose new files a listing does not show. But it did not mark the task, so a different value was accepted.
- **Fix:** Such a task has only its appends left out (`Fence.QUIET`). A static program marks its task as leaving files. A run that has made stand-ins must match the first in any case.
- **Cost:** None.
- **Test:** `tests/task/test_replay.py::test_one_that_only_logged_adds_no_line_and_has_real_scratch_files`
