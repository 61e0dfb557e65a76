# A process that crashes leaves its folders on the spill disk

Status: fixed

- **Found by:** a review of every write in the spill folder
- **Showed as:** Its links, a script's working folder and a second run's private files stayed until the worker stopped.
- **Cause:** They are named after its pid, which the worker had set to 0 by the time it removed them.
- **Fix:** The worker keeps that name.
- **Test:** `tests/cluster/test_one_bad_disk.py::test_the_folders_of_a_process_that_crashed_are_removed`
