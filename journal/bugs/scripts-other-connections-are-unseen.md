# A restarted script skips its writers if it clears over a connection that is not seen

Status: fixed

- **Found by:** reading the fix for bare sockets
- **Showed as:** A script clears a server's data, and a task fills it. The next run clears it again, takes the task over, and exits with 0.
- **Cause:** Unix sockets and uvloop's were not watched in a script. Nor were the requests of
  psycopg 3 without SQLAlchemy, of `aiohttp`, or of boto3 for services other than S3. Nothing but
  files was watched until it first used a client.
- **Fix:** A connection counts as a change unless it is opened by a library whose requests are read.
  The gate asks that of Python for uvloop and for databases' drivers too. Requests of `aiohttp` and
  botocore are read, from `import slackwater` on. Datagrams to other machines still don't count.
- **Test:** `tests/recall/test_unseen_changes.py`
