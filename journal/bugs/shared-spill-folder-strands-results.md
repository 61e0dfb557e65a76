# A worker opened another's file in a shared spill folder

Status: fixed

- **Found by:** an independent review of 0.3's promises
- **Showed as:** Restarted in another order, a worker never offered its results.
- **Cause:** It took the first file that was not locked.
- **Fix:** A small file beside each spill file names its last worker. A worker takes its own, else
  any other that is there, and only then a new one.
- **Cost:** none
- **Test:**
  `tests/cluster/test_wrong_starts.py::test_a_worker_finds_its_own_file_in_a_shared_folder`
