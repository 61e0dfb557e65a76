# On crowded cores, one long system call that the gate does not see can pass the cap

Status: fixed

- **Found by:** `test_one_long_system_call_cannot_pass_the_cap_even_after_the_guard_was_killed`, once, beside other work
- **Showed as:** A task called libc's own `read` for 600 MiB, through ctypes, under a cap of 256. With ten such tests on four busy cores, the node held 257 to 363 MiB in 3 runs of 50, and in 4 of 50 at `ffbfe4f5`. Reads that pass through the gate are cut into pieces.
- **Cause:** The guard killed such a task only within 4 to 8 MiB of the cap. But a killed `read` still fills the kernel's next batch, which was 8 MiB, and the guard was at times 20 ms late. It had also let the task go on to be paged while it was still in the call.
- **Fix:** A task that has grown by 16 MiB with no tick is taken to be in one call until a stop shows otherwise. It is killed [a quarter of the cap ahead](../guard.md#a-long-call), up to 128 MiB, or less if it has mapped less. It is still a race, as the kernel offers no bound, but with 30 ms to spare where there were none.
- **Test:** `tests/cluster/test_guard.py::test_one_long_system_call_cannot_pass_the_cap_on_a_crowded_core`, and the one before it
