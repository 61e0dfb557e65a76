# A worker of commit 5f49bce7 was admitted, and then could not decode any task

Status: fixed

- **Found by:** an independent test of the operator's tools, which left one worker out of an upgrade
- **Showed as:** The worker closed its link at its first task, and joined again ten times a second. The job never ended, and no message named the versions. A new worker of the old scheduler did the same.
- **Cause:** `Run` is sent as an array, and gained three fields in its middle. The protocol was 7 in both.
- **Fix:** The protocol is 8, so both ends refuse the link, and name the versions.
- **Test:** `tests/net/test_links.py` refuses other protocols. No test notices a message that changes under the same number.
