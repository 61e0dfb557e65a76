# The audit counted a process twice while it started a program

Status: fixed

- **Found by:** a test on a loaded machine, which saw a task pass its grant by 25 MiB
- **Showed as:** 6 of 50 runs overshot by exactly 14 MiB, and the others by at most 4. We had first blamed a late guard, which would have given a spread.
- **Cause:** Between `vfork` and `exec` a child is in its parent's memory, and `/proc` gives each the whole of it as its share. Stopping the node to read it again only holds the child there.
- **Fix:** A process whose sizes are all its parent's is left out. The most in 150 runs is now 5 MiB.
- **Cost:** Three more reads for each process, in an exact reading
- **Test:** `tests/bench/test_audit.py::test_a_program_that_is_being_started_does_not_count_its_parents_memory_again`

A reading of 594 MiB on a node with a store and a cap of 512 was most likely the reader's too. That script added up
the shares of running processes one after another, so a result of 120 MiB that moved meanwhile counted twice. On one
run of the same job it read 564 MiB, while the audit, which stops the node, read at most 475.
