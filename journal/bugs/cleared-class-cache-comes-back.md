# A class's cache that the script cleared comes back

Status: open

- **Found by:** an independent test of arrays, objects and scripts' classes
- **Showed as:** A task filled `Pricer.cache`. The script changed the rate and called
  `Pricer.cache.clear()`, and later prices were at the old rate.
- **Cause:** The script's own dict was still empty, so the call changed nothing that a digest could
  see.
- **Fix:** None. A script that clears the dict and one that does not leave the same class behind,
  and need different answers. Dropping a task's entries whenever the script has edited the class
  would silently lose a vocabulary or a registry instead. What is left to try is to carry no change
  of a task's at all, and raise where one is dropped. Assigning a new dict works.
- **Cost:** None.
- **Test:** `tests/serialization/test_script_classes.py::test_an_open_bug`
