# Forks of a used process repeated rows, and overwrote each other's files

Status: fixed

- **Found by:** an independent test of task processes and side effects
- **Showed as:** Rows that a module had batched were written once for each slot, if their process had cached a large model. Beside a large lookup table, 20 of 30 output files were lost, as each slot had the same `uuid4()` and counter. Twins, the forks that read an unpicklable result, did it too: with an in-memory database, one row was written four times.
- **Cause:** Processes were forked after they had run tasks or imported users' modules. No check can see what a module's globals mean.
- **Fix:** The sharing of caches is deleted, and so are twins. Only a process that has run no task, and has imported nothing but known libraries, becomes a holder. A used one leaves a value of many objects to a new one.
- **Cost:** By the earlier measurements in journal/loaded-values.md, a cached model of 700 MiB takes 16.8 s instead of 8.5, and tasks on one ONNX session 8.1 s instead of 2.7. A value whose class is in a user's module is loaded by each process.
- **Test:** the last three in `tests/cluster/test_shared_values.py`
