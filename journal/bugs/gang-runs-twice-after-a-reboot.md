# A gang runs twice if its workers die with the scheduler

Status: fixed

- **Found by:** an independent test of the scheduler's core
- **Showed as:** Both ranks of `map_together` started again with no warning, and doubled their lines.
- **Cause:** Only running ranks showed that a gang had started.
- **Fix:** Ranks are journalled as begun before they are sent, as `once` tasks are.
- **Cost:** A gang starts one write later, and not at all while the journal fails.
- **Test:** `tests/core/test_gangs.py`
