# A restart forgot that workers' containers were replaced, and every task waited 300 s

Status: fixed

- **Found by:** an independent test of the core, under random faults
- **Showed as:** Most workers' containers restarted on their hosts and under their names, and the scheduler restarted within a lease of that. Every task on record then waited for `longest_outage` beside idle workers, and each further restart began the wait anew. With the restarts in the other order, it took seconds.
- **Cause:** A refused port and a namesake on its host prove that a worker has ended. But the stored worker of that name is now the successor, so `Leases.lead` names the former juror by its address, and `has_successor` finds no namesake.
- **Fix:** A jury stores its jurors' names, so a namesake is known after a restart.
- **Test:** `tests/cluster/test_inherited_leases.py::test_a_task_starts_again_after_its_container_and_then_the_scheduler_have`
