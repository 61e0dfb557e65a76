# A task that fits is refused now and then, for heap that it had freed

Status: fixed

- **Found by:** CI, in a test of a worker's restart
- **Showed as:** On a worker of 256 MiB, a task took 20 MiB and the next took 205. In 1 to 5 of 100
  tries the second failed with "needs 238 MiB or more", on 0.3 too. It needs 219, of 227.
- **Cause:** The first task's block stays in the heap. A task that wanted more than there is was
  denied at once, and was then to trim its heap and ask again. If the worker looked at its page
  before it had done so, the old figure passed for its answer. A task that waited anywhere but in
  `malloc` never trimmed at all.
- **Fix:** The worker has free heap given back before it judges a request. And the page says when
  a process has yet to act on a denial, so its figures are not read until then.
- **Cost:** none
- **Test:** `tests/core/test_admission.py::test_a_task_is_not_refused_for_heap_that_it_has_yet_to_give_back`,
  `tests/task/test_denial.py`
