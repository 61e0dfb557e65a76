# A staged writer failed if its own frame made the folder

Status: fixed

- **Found by:** an independent test of files, object stores and databases
- **Showed as:** `FileNotFoundError` from `to_hdf` or single-file `to_csv`.
- **Cause:** The stage was made before any partition.
- **Fix:** It follows the first partition, as the file does on one machine.
- **Cost:** Other partitions wait for the first.
- **Test:** `tests/libraries/test_unsafe_targets.py::test_a_frames_own_step_may_make_the_folder`
