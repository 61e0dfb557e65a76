# A restarted script repeats a task that changed the object that it was given

Status: fixed

- **Found by:** an independent test of scripts with `--restarts`, on SeaweedFS
- **Showed as:** A task was given an `s3fs` file system and a key, and added a row to that object. The next run added it again, and exited with 0. A task that made the file system itself was taken over.
- **Cause:** The task's name has the object's present ETag. Only local files keep their first version in `FileNotes`, so the task's own write gives it another name.
- **Fix:** [Versions don't count](../resuming-scripts.md) in matching a script's tasks.
- **Test:** `tests/recall/test_unnoticed.py::test_a_task_that_has_changed_the_object_that_it_is_given_does_not_run_again`
