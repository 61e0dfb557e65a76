# Several slow disks held up a shuffle, though one alone was worked around

Status: fixed

- **Found by:** slowing half of a cluster's spill disks during a rechunk
- **Showed as:** All six were named as slow, nothing was made again, and the job was unfinished after 120 s.
- **Cause:** Readers' waits counted only for the one machine in eight that stood out from the rest.
- **Fix:** Any wait for a disk that its own workers have timed as slow counts.
- **Cost:** In that case, most of the job's tasks run a second time.
- **Test:** `test_blocks_on_many_slow_disks_are_made_again_as_those_on_one_are` in `tests/scenarios/test_spot.py`
