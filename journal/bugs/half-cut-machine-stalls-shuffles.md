# A machine that reaches the scheduler, but few peers, stalls every shuffle

Status: open

- **Found by:** an independent test of sick machines
- **Showed as:** A job of 9 s took 115 s. Nobody was named or suspended.
- **Cause:** A reader dials each holder twice, for 4 s each, before it asks the relay. It keeps that detour by worker, and for only 30 s. The relay works, so the scheduler blames nobody.
- **Fix:** None yet. Keep detours by machine, test them in the background, and report them.
- **Test:** `tests/runtime/test_sick_holders.py::test_a_machine_that_only_the_relay_reaches_is_not_dialled_for_each_of_its_workers`
