# On crowded cores, one long system call that the gate does not see can pass the cap

Status: open

- **Found by:** `test_one_long_system_call_cannot_pass_the_cap_even_after_the_guard_was_killed`, once, beside other work
- **Showed as:** A task called libc's own `read` for 600 MiB, through ctypes, under a cap of 256. With ten such tests on four busy cores, the node held 257 to 363 MiB in 3 runs of 50, and in 4 of 50 at `ffbfe4f5`. Reads that pass through the gate are cut into pieces.
- **Cause:** Not shown. The guard looks up to six times less often while tasks queue for cores.
- **Fix:** None yet. Without that stretch 1 run in 90 failed. A real-time priority for the guard left 7 in 90, one at 639 MiB, so it is not waiting for a core.
- **Test:** `tests/cluster/test_guard.py::test_one_long_system_call_cannot_pass_the_cap_on_a_crowded_core`
