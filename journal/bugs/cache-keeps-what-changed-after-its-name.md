# The cache keeps an answer whose set-up or object changed after it was named

Status: fixed

- **Found by:** an independent test of the cache
- **Showed as:** A plugin was replaced, `run` was called again, or an object appeared while a cached job waited. Once that was undone, the answer for the other state hit.
- **Cause:** A cover has neither the plugins nor the calls of `run`, and `task/coverage/remote.py` compares only an object's URL.
- **Fix:** A cover has the plugins' digests, and each object's ETag or absence, which are compared with what the task met. A task that follows a later call of its client's `run` is not kept.
- **Test:** `tests/recall/test_old_answers.py::test_an_answer_is_not_kept_under_a_call_of_run_that_another_followed`, `tests/recall/test_old_answers.py::test_an_answer_is_not_kept_under_a_plugin_that_it_did_not_run_with`, `tests/recall/test_old_answers.py::test_an_answer_is_not_kept_under_the_absence_of_an_object_that_it_found`
