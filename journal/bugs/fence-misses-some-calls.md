# A second run overwrote files through calls that the fence did not see

Status: fixed

- **Found by:** an independent test of the fixes to second runs
- **Showed as:** After a lost worker, `uniq - FILE` or `shuf -o FILE` replaced later work, with no
  error. So did `pwritev`, `sendfile`, `copy_file_range` and punching a hole. A run was also stopped
  for removing a temporary file that `uniq` had made for it.
- **Cause:** The gate did not check those calls, or `freopen`.
- **Fix:** It checks them as it does `write` and `fopen`.
- **Cost:** A few more system calls for each, in a second run.
- **Since:** [Replays](../replays.md) have replaced the rights that a second run had.
- **Test:** `tests/task/test_fence.py`
