# A worker whose spill disk had filled went silent, and was given up

Status: fixed

- **Found by:** [a night on 14 machines](../fleet-with-cheap-tasks.md)
- **Showed as:** "silent for 4 s", 49 s after its disk had filled, with nothing in its log. Its results were made again.
- **Cause:** Two things could hold its event loop that long, and both follow a full disk. Each was reproduced alone. Which it was on that machine is not known; the first needs no large result, so it is the likelier.
  1. When the chosen result could not be written, the worker searched all of memory for one that needed no write, and did so again for each that it let go. Results that have just been read back come last in that search.
  2. A full disk has all its freed space punched out at once. The loop waited for that before it let a task write its result straight to disk.
- **Fix:** Results that may need no write are listed apart. Only the task waits for a punch, and after 20 s it leaves as from any hung disk.
- **Cost:** An entry for each unused copy that another worker may have too. Freeing 64 MiB among 105,000 results of 128 KiB takes 3 ms instead of 7.8 s.
- **Test:** `tests/core/test_full_disk.py`, `tests/cluster/test_slow_punch.py`
