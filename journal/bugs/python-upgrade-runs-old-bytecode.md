# After a change of Python, stored functions crashed the processes that ran them

Status: fixed

- **Found by:** an independent review of 0.3's promises
- **Showed as:** One plugin from a script made every task fail with signal 11.
- **Cause:** Pickles outlive a Python in the state folder and spill files, and nothing said which
  one had made them.
- **Fix:** Each pickled code object names its Python, and another refuses it as it is loaded, naming
  both. That covers tasks, plugins, results and shared values alike. Pickles from 0.3 and before
  have no such name.
- **Cost:** About 50 bytes in a pickle that has code.
- **Test:**
  `tests/cluster/test_wrong_starts.py::test_code_from_another_python_is_refused_by_name_and_can_be_removed`
