# A crashed task left a program that had a session of its own

Status: fixed

- **Found by:** an independent review of 0.3's promises
- **Showed as:** A task started a program of 300 MiB with `start_new_session=True` and crashed,
  three times: 909 MiB for a node of 512, which outlived the cluster.
- **Cause:** A dead process has no children to list, and only its process group was ended.
- **Fix:** When a task process has ended, the worker kills all that have its mark
  (`native/gate/family.c`), and waits for them before it takes the memory back.
- **Cost:** One pass over `/proc` for each task process that ends.
- **Test:**
  `tests/cluster/test_strays.py::test_a_program_in_a_session_of_its_own_ends_with_its_crashed_task`
