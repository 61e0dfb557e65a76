# A Go program with no cgo that is linked dynamically can crash in a task

Status: fixed

- **Found by:** a fault test that ran SeaweedFS's `weed version` in a task
- **Showed as:** A segmentation fault in 17 of 20 runs on 0.5.
- **Cause:** Such a program loads the gate, and then replaces its threads' storage. Go passes some signals on to the handlers that it found. Those for the tick and for `SIGCONT` then read `errno` at an address that does not exist.
- **Fix:** They return at once in such a thread, as the handler for page faults did. The guard holds the program.
- **Test:** `tests/task/test_faults.py::test_a_program_may_replace_its_threads_storage_as_go_does`
