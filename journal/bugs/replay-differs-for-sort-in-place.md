# In a replay, `sort` can't find a file that its task has just written

Status: fixed

- **Found by:** an independent test that ran each step of [the property](../second-runs-property.md) in a scratch folder
- **Showed as:** A task wrote a temporary file and ran `sort -o` on its full path. In a replay `sort` found no such file, and the task failed with `ResultDiverged`.
- **Cause:** `sort` first calls `euidaccess`. The gate leads `access` and `eaccess` to stand-ins, but not that.
- **Fix:** It leads that there too.
- **Cost:** none
- **Test:** `tests/task/test_replay_gaps.py`
