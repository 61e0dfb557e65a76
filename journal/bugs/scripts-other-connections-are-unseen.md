# A restarted script skips its writers if it clears over a connection that is not seen

Status: open

- **Found by:** reading the fix for bare sockets
- **Showed as:** A script clears a server's data, and a task fills it. The next run clears it again, takes the task over, and exits with 0.
- **Cause:** Unix sockets and uvloop's are not watched in a script. Nor are the requests of psycopg 3 without SQLAlchemy, of `aiohttp`, or of boto3 for services other than S3.
- **Fix:** None yet. Each would have to count as a bare TCP connection does.
- **Test:** `tests/recall/test_open_restarts.py::test_a_script_that_clears_over_a_unix_socket`
