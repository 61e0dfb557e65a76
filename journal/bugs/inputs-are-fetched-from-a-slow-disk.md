# An input was fetched from a disk that was known to be slow, though a sound worker had it

Status: fixed

- **Found by:** running a scenario with 30 seeds, of which one failed
- **Showed as:** A task that had been taken from the slow machine waited for it all the same, and took 16.9 s.
- **Cause:** The choice of a fetch's source looked only at distance and load.
- **Fix:** A copy on a slow disk comes after every other that can be reached. That task takes 5.4 s. A broadcast still finds a slow source only by its lagging.
- **Test:** `test_an_input_is_not_fetched_from_a_slow_disk_if_a_sound_worker_has_it` in `tests/scenarios/test_sick.py`
