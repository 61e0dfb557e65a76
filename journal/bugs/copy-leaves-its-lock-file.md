# An argument's copy leaves a file that its task made

Status: open

- **Found by:** a comparison of scripts with version 0.4
- **Showed as:** A method makes a lock file, and `__del__` works out its path and removes it. The file stays, with a message. Version 0.4 removed it.
- **Cause:** A copy may remove only what its `__del__` made, or what it has come to hold the path of.
- **Fix:** Not tried. It needs a record of the files that the task made.
- **Cost:** none
- **Test:** `tests/cluster/test_lent_arguments.py::test_a_copy_removes_a_file_that_its_task_made_and_it_does_not_hold`
