# A flag that comes back with an instance makes other processes skip their set-up

Status: open

- **Found by:** an independent review of the promises
- **Showed as:** A method set its process's time zone behind a global flag. After a fetch, tasks in
  other processes found the flag set, and gave hours in UTC.
- **Cause:** A task's change to a global travels with its class.
- **Fix:** None. The same code may guard what is to be done once in a job, such as writing a
  heading, and then only a flag that travels gives one machine's answer. Nothing in the class tells
  the two apart. What is left to try is as in `cleared-class-cache-comes-back.md`. A plugin works.
- **Cost:** None.
- **Test:** `tests/serialization/test_script_classes.py::test_an_open_bug`
