# An early teardown still finds what it has removed

Status: open

- **Found by:** an independent test of the third fixes to task processes
- **Showed as:** A plugin leaves a thread or a connection, so it is torn down with each task process that is replaced. If that teardown removes a folder and then moves another there with `shutil.move`, the new one ends up inside the old. A lock file that its own set-up made stays, so later repeats find it taken, and tasks run without the plugin's thread. 0.3 ran no teardown then.
- **Cause:** Such a teardown's removals wait for the base's. Only `mkdir`, an `open` that creates and `rename` carry one out sooner; `stat`, links and other programs see the old file.
- **Fix:** Those three calls were [added](teardown-cannot-replace-its-output.md). Letting it remove what its own set-up made was rejected: a lock file looks like a data file whose path later tasks hold. Letting it remove everything is [the older bug](early-teardown-of-what-cannot-wait.md), which takes less to meet.
- **Cost:** none
- **Test:** `tests/cluster/test_teardowns.py::test_it_gives_up_a_lock_file_that_its_own_set_up_made` and `::test_it_moves_a_new_folder_into_the_place_of_the_old`
