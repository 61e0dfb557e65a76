# Under a new name, a stale standby led without one that a worker had named

Status: fixed

- **Found by:** a test of renaming that failed once on a busy machine
- **Showed as:** The leader of three schedulers was given up. The standby that had left first led at once, without the later work of the other.
- **Cause:** It listed its rivals, waited for etcd, and then checked whether the workers had answered. If they had meanwhile, it went on with the list from before their answer.
- **Fix:** A roll call looks at the workers' answer once.
- **Test:** `tests/standby/test_candidacy.py`
