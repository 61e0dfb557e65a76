# Partitions with many takers each got a process of their own

Status: fixed

- **Found by:** recreating a public report of 100 selections from one frame
- **Showed as:** Over 100 task processes on two slots, and no answer in 48 s. Dask took 6.
- **Cause:** Each of 40 hot partitions passed for a lookup table. A process keeps 16 values, so tasks
  that took them in turn loaded each again. That looks like a value which tasks change, and got a holder.
- **Fix:** One of many hot results is kept only once a task has hashed its labels, and then as a
  partition: with no holder, and while there is room. Waiting for that sign alone did not help, since
  `.loc[a:b]` hashes the labels too.
- **Cost:** Over 16 large tables from one function are hashed in each process.
- **Test:** `tests/cluster/test_lookups.py::test_partitions_that_many_tasks_take_in_turn_need_no_new_processes`
