# One user's large working folder holds up everybody's scripts

Status: fixed

- **Found by:** an independent test of the fixes to scripts, quotas and training
- **Showed as:** A spill disk had no room for a copy of Ann's `--working-dir`. Bob's script of one line then waited over 20 s for that idle worker.
- **Cause:** A refusal closed the worker to all scripts for 30 s.
- **Fix:** It is closed only to that user's.
- **Cost:** Each user finds out a full disk separately, which delays a script by one try.
- **Test:** `tests/core/test_submitted_scripts.py::test_a_disk_that_refuses_one_users_script_is_offered_anothers`
