# A test of upgrades passed only on the machine that made its archive

Status: fixed

- **Found by:** the first run of all tests on a new machine
- **Showed as:** `test_unseen_appends.py` timed out.
- **Cause:** The archive names a worker with a lease by its boot id. Only there could the scheduler see that it had ended; elsewhere it rightly waited 300 s.
- **Fix:** The test gives that worker up, as an operator would. Its checks are the same. The other archives pass on a machine that made none of them.
- **Test:** `tests/upgrade/test_unseen_appends.py`
