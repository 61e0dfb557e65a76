# The search for a job's modules makes `submit` raise

Status: fixed

- **Found by:** an independent test of [editions](../a-job-carries-its-modules.md)
- **Showed as:** `submit` loaded a `LazyLoader`'s module, and raised its `ImportError`. It also raised for a folder whose name is not UTF-8, and for a namespace whose parent had been taken out of `sys.modules`.
- **Cause:** The search read `__spec__` as an attribute, sent paths as text, and listed a namespace's folders unguarded.
- **Fix:** It reads the spec statically, and leaves the other two to the workers' copies.
- **Test:** `tests/recall/test_editions.py::test_an_edition_loads_no_lazy_module`, and the next
