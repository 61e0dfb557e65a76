# `status` shows nothing wrong while a restarted scheduler waits for vanished workers' leases

Status: fixed

- **Found by:** an independent test of the core, under random faults
- **Showed as:** The scheduler and most workers were lost together, and the workers were replaced on other hosts. Every job stood still, as it may for 300 s. `status` showed idle workers, "0 workers lost" and no finding, and `explain` said only "waiting". So it gave no name for `retire --gone`.
- **Cause:** `Leases._warn_if_stuck` only logs. The findings know only the workers that this scheduler lost, and the awaited holders.
- **Fix:** The status has those workers as `unfenced`, and a finding names them.
- **Test:** `tests/cluster/test_inherited_leases.py::test_status_names_the_worker_whose_lease_a_restarted_scheduler_waits_for`
