# LightGBM's trainings are reported as `listening_at`

Status: fixed

- **Found by:** an independent test of the fixes to scripts, quotas and training
- **Showed as:** The history and errors had that name in place of `_train_part`. The release has the right one.
- **Cause:** Each rank was wrapped in a partial, and a task is named after a partial's function.
- **Fix:** The wrapper is a function with the rank's name.
- **Cost:** None.
- **Test:** `tests/libraries/test_training_ports.py::test_lightgbms_ranks_keep_their_name`
