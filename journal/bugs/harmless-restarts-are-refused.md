# Some scripts are refused a restart that would have done no harm

Status: open

- **Found by:** an independent test of the fixes to writers and restarted scripts
- **Showed as:** Status 125, with the data intact, for such scripts as these:
  - One task leaves a file with a `uuid4` in its name, and another renames or removes it. Or a task
    clears its own folder before it writes such files. Or tasks write parts of one chunk of a Zarr array.
  - The script prints, or opens with `"a+"`, a file that later tasks append to.
  - The script and a task both read a parameter through boto3, which sends that as a `POST`.
  - Set-up writes a line to a log that the tasks write to as well.
- **Cause:** Each task is judged alone, and nothing shows what a script does with what it reads. The
  first kind matters only to a script that would start over.
- **Fix:** None yet. Each looks like a script that would lose or repeat rows. Let the script clear the
  folder of such files, and read a file in a task.
- **Test:** `tests/recall/test_open_restarts.py::test_a_draft_with_a_random_name_that_another_task_renames`
