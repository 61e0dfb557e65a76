# A task's second run reads a pipe, a socket or a reader object that its first has used up

Status: open

- **Found by:** an independent test of the core
- **Showed as:** A task takes a `subprocess.Popen` that another returned, reads some of its output and raises. Its retry silently gives only the rest, as a retry on one machine would, but not as a run without the fault does.
- **Cause:** Only iterators, alone or in plain containers, are known to be used up by reading. A generator inside an instance or a closure is missed too.
- **Fix:** Built, and undone: every result that can't be pickled and might be a stream was made again for a second run. That failed retries on connections and open files, which are the commoner inputs.
- **Cost:** none
- **Test:** `tests/cluster/test_used_values.py::test_after_an_error_with_a_pipe`
