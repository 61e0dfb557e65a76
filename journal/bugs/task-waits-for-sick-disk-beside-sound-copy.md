# A task waits for its worker's sick disk, though a sound worker has its input too

Status: fixed

- **Found by:** a scenario, once another fix had changed the order of its messages
- **Showed as:** A job's last task waits for over a minute, where the job takes 21 s without that.
- **Cause:** A waiting task was recalled only if its input was made again, which is never done for
  one with a second holder.
- **Fix:** It is also recalled if an open worker that is not slow holds that input.
- **Cost:** none
- **Test:** `tests/scenarios/test_sick.py::test_the_last_tasks_do_not_wait_for_a_slow_disk_that_several_workers_share`
