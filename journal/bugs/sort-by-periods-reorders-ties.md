# A large sort by periods or intervals gave its ties another order

Status: fixed

- **Found by:** an independent test of workers at their limits
- **Showed as:** Other rows first among equal keys than on one machine.
- **Cause:** The keys were sorted as Python's objects, where pandas sorts integers.
- **Fix:** Only NumPy's numbers and times are ranked by our code. pandas ranks the rest.
- **Test:** `tests/batches/test_exact.py::test_what_once_depended_on_the_cap`
