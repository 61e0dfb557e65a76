# A machine with no route to the bucket still fails a job that uses Arrow's own S3 client

Status: fixed

- **Found by:** reading the fix for [s3fs and boto3](machine-without-its-bucket.md)
- **Showed as:** The task raises that machine's `OSError`, though another machine could read the object. With `retries=1` it moves there.
- **Cause:** Arrow raises a plain `OSError` for a lost route, as for a refusal. The clients of stores other than S3 were not recognised either.
- **Fix:** The gate notes a connection that has carried nothing, if it is for HTTP, Arrow or a database. An error of connecting after one moves the task, if it has changed nothing and has sent to no other port.
- **Test:** `tests/objects/test_lost_route.py::test_a_read_through_arrows_own_client_goes_to_another_machine`
