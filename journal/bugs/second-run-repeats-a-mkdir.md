# A second run repeats `mkdir`, and a write to a named pipe

Status: open

- **Found by:** an independent test of the core
- **Showed as:** A task did only one of those, and its worker was lost. It ran again, and made a second folder or wrote to the pipe twice, with no warning. Annotating it `once` prevents that.
- **Cause:** Only changes to regular files and links mark a task, so its result is not saved and its second run is not fenced.
- **Tried:** About 30 lines in the gate's `effects.c` mark both: a new folder counts until the task removes it, and a write to an older named pipe counts as a request. The tests below then pass. But tests and the fault harness count runs through pipes and folders, in up to 77 files, precisely because those mark no task. Two of the first 436 failed, and others would have gone on passing with a different workload. They need another unmarked signal first, such as a lock file.
- **Test:** `tests/task/test_effects.py::test_one_that_makes_a_folder_is_marked` and `::test_one_that_writes_to_a_named_pipe_has_sent_something`
