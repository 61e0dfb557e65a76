# `--kept-quota 0` meant `auto`, and `1e30` gave a traceback

Status: fixed

- **Found by:** an independent review of 0.3's promises
- **Showed as:** An operator who meant to allow nothing lifted the limit.
- **Cause:** 0 stands for the default in the request, and sizes had no upper bound.
- **Fix:** 0 is sent as one byte, and a size past 1000 PB is refused with a message.
- **Cost:** none
- **Test:** `tests/cli/test_revoking.py::test_a_quota_may_be_nothing_but_not_beyond_counting`
