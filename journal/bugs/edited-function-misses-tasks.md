# An edited function did not reach tasks

Status: fixed

- **Found by:** an independent test of arrays, objects and scripts' classes
- **Showed as:** A task on an earlier result ran the old code after an edit to a list of constants
  or a generator expression, or after a pipeline with a lambda was fitted again.
- **Cause:** Digests left out nested code and tuples of constants, took functions and classes by
  their bare names, and were unknown for whatever needs cloudpickle. Two unknown digests counted as
  equal.
- **Fix:** Code is hashed whole, a script's class by cloudpickle's id for it, and an imported
  function with its module, also inside other objects. A client takes an unknown digest for a
  change.
- **Cost:** A part with no digest is sent with each task that may meet its class, and a task's
  change to it is not taken.
- **Test:**
  `tests/serialization/test_script_classes.py::test_an_edit_reaches_a_task_on_an_earlier_result`
