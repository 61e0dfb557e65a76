# A revoked user's dashboard link went on working

Status: fixed

- **Found by:** an independent review of 0.3's promises
- **Showed as:** Her key showed everyone's jobs for good.
- **Cause:** The key was made from her name alone.
- **Fix:** It names her token's ticket too, which each request checks.
- **Cost:** links that 0.3 gave to users with their own tokens stop working
- **Test:** `tests/cli/test_revoking.py::test_her_dashboard_key_stops_working`
