# A restarted script repeats side effects for a file that it has not really changed

Status: fixed

- **Found by:** scripts with `--restarts` that change their files in many ways
- **Showed as:** A script wrote a settings file with the same bytes in each run, and the finished task that was given it appended its row twice. A script that only queried its tasks' SQLite database, in WAL mode, ended with four rows in place of two. A `once` task ran twice when it took the future of a task that read such a file. So did one that a task had submitted, when that parent ran again, and a `once` step of a dataframe whose CSV file had grown.
- **Cause:** A file's version is its size and times, and the script's log has the files that it opens for writing, as SQLite does to read. Neither tells whether the bytes differ, so the tasks that name the file [run again](../names-of-tasks.md). A `once` call is [refused instead](restarted-script-repeats-a-once-task.md), but a future counts by its key, so one that was made again makes it another call.
- **Fix:** Files' versions no longer count. What the script itself writes is [compared by its bytes](../resuming-scripts.md), and a database counts as changed only when it is written to.
- **Test:** `tests/recall/test_restarts.py::test_nothing_runs_again_for_a_file_that_is_rewritten_with_the_same_bytes`, and the two after it
