# An asynchronous client's first task could run with NumPy options that the script had left

Status: fixed

- **Found by:** CI on a busy machine
- **Showed as:** A task printed with the precision of a `numpy.printoptions` block in which only its cluster had been made.
- **Cause:** NumPy's options are followed on the thread that made the cluster, or on any once that has ended. An asynchronous client makes its cluster on a thread of its own, which may not quite have ended when the first task is submitted.
- **Fix:** That thread says that it works for another.
- **Test:** `tests/deploy/test_library_options_gaps.py::test_a_task_answers_as_its_script_does`
