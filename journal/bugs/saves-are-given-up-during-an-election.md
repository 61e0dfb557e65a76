# Results that finish while etcd elects a leader are never saved

Status: fixed

- **Found by:** an independent test of the core, with three members of etcd
- **Showed as:** Tasks that added a row and returned 2,000 bytes were delivered. Long afterwards the workers were restarted, and the rows were silently added again.
- **Cause:** By the code, a save was given up after two tries, which any error of the journal outlasts. The result then counted as a large one.
- **Fix:** Saves wait while the journal fails, and use up no try. A result that is given up for another reason fails if it is lost, until `retry`.
- **Cost:** None.
- **Test:** `tests/core/test_keeping.py::test_a_save_outlasts_a_failing_journal`
