# An early teardown undoes what is not a file, while other processes use it

Status: open

- **Found by:** the fix of a related bug
- **Showed as:** A plugin leaves a thread or a connection, or tasks add something to it that can't be pickled. Its `teardown` drops a shared table, stops a shared server, or removes a folder through another program. That happens when a task process is replaced, and later tasks fail. 0.3 ran no teardown then, and lost what such a plugin had buffered.
- **Cause:** Such a plugin's state can't leave its process, so its teardown runs as that process ends.
- **Fix:** Removals of files are now [withheld](early-teardown-of-what-cannot-wait.md). To a server, a commit of buffered rows and a drop look alike, so neither can be. Keeping every such process until the end would break the cap, as most are replaced for their memory.
- **Cost:** none
- **Test:** `tests/cluster/test_teardowns.py::test_a_shared_table_outlives_a_process_that_repeated_its_set_up`
