# A second run replaces an object that has a namesake on another server

Status: fixed

- **Found by:** an independent test of the connectors
- **Showed as:** A task staged a report on one S3 server, put it on another under the same key, and removed the first. Its second run put the old report over a corrected one.
- **Cause:** Objects were known by bucket and key, so the removal cancelled the upload, and the second run was no replay.
- **Fix:** A run's own objects are known by their server too.
- **Test:** `tests/task/test_fenced_objects.py::test_two_servers_objects_of_one_name_are_two`
