# `submit --wait` ignores `--timeout`

Status: fixed

- **Found by:** an independent test of the operator's tools
- **Showed as:** `slackwater submit --wait --timeout 3` waited until the script had ended. The manual says that it waits as `wait` does.
- **Cause:** For `submit`, that option limited only the wait to connect.
- **Fix:** It is the option that `wait` has.
- **Test:** `tests/cluster/test_submit_timeout.py`
