# A paged task's error names one of our C files as its input

Status: fixed

- **Found by:** a group-by of five million rows at a cap of 448 MiB
- **Showed as:** `TaskMemoryError` said that the task "had last read" `system/native/exchange/sums.c`.
- **Cause:** A native module's file is named after its sources, which are read when a task first calls it.
- **Fix:** Files in that folder are passed over, as the system's are.
- **Test:** `tests/runtime/test_gate.py::test_a_paged_tasks_input_is_not_taken_for_the_source_of_a_native_module`
