# Heap that is being given back is charged, so a task that fits is refused

Status: fixed

- **Found by:** a test that failed now and then, traced by an independent test of what the code assumes of the kernel
- **Showed as:** Near the cap, beside a busy thread, 208 MiB were counted as 217 to 240, and the task raised `TaskMemoryError`.
- **Cause:** A trim takes milliseconds, and set a flag that the first measurement cleared. A second measurement during it saw memory shrink with no flag, and booked that as allocated but untouched.
- **Fix:** Trims that are under way are counted, and the flag is taken before the sizes are read.
- **Test:** `tests/task/test_memory.py::test_nor_does_it_if_another_thread_measures_while_it_is_given_back`
