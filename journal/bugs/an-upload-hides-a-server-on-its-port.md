# A teardown's upload hides an unknown server with the same port number

Status: open

- **Found by:** reading how a teardown's servers are counted
- **Showed as:** Teardowns upload to S3, and also write one fixed key through an unknown client, to another host on the same
  port, such as 443. Only the last one's rows stay under that key, as on two Dask workers, and nothing is raised.
- **Cause:** Servers are counted by port.
- **Options that lost:** Counting by address would raise for ordinary uploads, since S3 has many addresses. Each connection
  would have to be traced to its client instead, also in Arrow's native threads.
- **Way out:** Give each teardown a key of its own.
- **Test:** `tests/cluster/test_teardown_servers.py::test_an_upload_hides_no_other_host_with_the_same_port`
