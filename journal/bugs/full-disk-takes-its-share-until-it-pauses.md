# A nearly full disk took its share of a night until its workers paused

Status: fixed

- **Found by:** an independent test of sick machines
- **Showed as:** With small disks on two machines of eight, a simulated night took 113 s. Their workers were paused for 146 s, and their parts had to be copied away.
- **Cause:** Placement weighed memory, and not disks.
- **Fix:** A machine that is 70% full, and twice as full as most, passes on the tasks whose results would stay there. A quarter of the machines may. That night takes 94 s.
- **Test:** `tests/scenarios/test_full_disks.py`
