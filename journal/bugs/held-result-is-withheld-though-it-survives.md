# A result of an unseeded input can fail with `ResultDiverged`, though its copy has survived

Status: open

- **Found by:** simulator seed 7,000,473, once a change to windows had moved its timing
- **Showed as:** An unseeded task ran again after faults, and differed. A result of its first version was then withheld from its client, though the simulator finds an original that could have been used. No wrong value was given.
- **Cause:** Not traced. The scheduler says that the other version was written or delivered. Either that was needless, or the simulator lacks that excuse.
- **Fix:** None yet. `retry` lets the client use the copy. Until this is fixed, that seed no longer checks that a released result's broadcast ends.
- **Test:** `tests/sim/test_seeds.py::test_a_broadcast_ends_when_its_result_is_released_without_being_ready`
