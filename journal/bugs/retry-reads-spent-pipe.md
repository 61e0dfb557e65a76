# A task's second run reads a pipe, a socket or a reader object that its first has used up

Status: fixed

- **Found by:** an independent test of the core
- **Showed as:** A task takes a `subprocess.Popen` that another returned, reads some of its output and raises. Its retry silently gives only the rest, as a retry on one machine would, but not as a run without the fault does.
- **Cause:** Only iterators, alone or in plain containers, are known to be used up by reading. A generator inside an instance or a closure is missed too.
- **Fix:** [Takers are counted](../live-objects.md#second-runs), and types ignored: the value is made again for its only taker, and otherwise the second run fails by name. Making every such value again had been built and undone, as it broke shared connections.
- **Cost:** A retry on a shared connection or file fails, unless its maker is marked `repeatable`.
- **Test:** `tests/cluster/test_used_values.py::test_after_an_error_with_a_pipe`
