# A task that rewrapped stdout sent later logs into users' files

Status: fixed

- **Found by:** an independent review of 0.3's promises
- **Showed as:** After `sys.stdout = os.fdopen(1, ...)`, descriptor 1 was closed and the next file took it. After `detach()`, every `print` raised.
- **Cause:** Each task got the first streams back, which dropped the user's wrapper.
- **Fix:** The console keeps such wrappers alive, remakes detached streams, and reopens descriptors 1 and 2 if a task closed them.
- **Cost:** none
- **Test:** `tests/cluster/test_isolation.py::test_a_task_that_rewraps_stdout_spoils_no_later_print_or_file`
