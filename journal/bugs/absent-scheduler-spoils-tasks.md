# A scheduler that is away for 20 s makes healthy tasks return wrong totals, or repeat rows

Status: fixed

- **Found by:** a stress test of version 0.4
- **Showed as:** Tasks that streamed a CSV file over HTTP returned under half of the right total, with
  no error. Tasks that committed batches to PostgreSQL left 340 rows for 200. Version 0.3 got both right.
- **Cause:** Only a scheduler renewed leases, so every task was held still, and its server hung up.
  A held task's result was trusted, and one that raised was started again.
- **Fix:** Workers [renew their leases among themselves](../truces.md), and a run whose lease lapses
  is killed.
- **Cost:** If most of the jury vanishes unseen, its tasks wait for `longest_outage` or an operator.
- **Test:** `tests/cluster/test_truces.py`, `tests/core/test_truces.py`
