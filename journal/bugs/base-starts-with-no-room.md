# A full worker starts a base process with no room reserved for it

Status: fixed

- **Found by:** an independent test of the heaps, in the simulator
- **Showed as:** Seed 91137 passed a cap of 4 GiB by 1.5 MB. No real worker has shown it, and their slack may cover it.
- **Cause:** `Line.idle_base` started a base and a template, of 22 MiB together, without asking the ledger.
- **Fix:** It waits until both fit. The first task that it holds up has that room made, as for its own process.
- **Test:** `tests/sim/test_seeds.py::test_a_base_process_is_started_only_with_room_for_it`
