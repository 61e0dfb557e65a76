# A preload script was skipped if its name was taken

Status: fixed

- **Found by:** an independent review of 0.3's promises
- **Showed as:** Two scripts called `preload.py`, or one called `secrets.py`, did not all run.
- **Cause:** Scripts were imported by their base name.
- **Fix:** They are loaded by their path, under another name if theirs is taken.
- **Cost:** none
- **Test:** `tests/cluster/test_plugins.py::test_a_preload_script_runs_whatever_its_name`
