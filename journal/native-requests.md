# Requests from native code

A task that appended to a Delta table on S3 counted as pure, as `deltalake` sends from Rust. So its
result was not saved, and it appended again when its worker was lost.

| Option | Result |
|---|---|
| Wrap each library's writers | Ends one case at a time: Polars, DuckDB, LanceDB and gRPC clients are alike |
| Read the method from the bytes that are sent | Tells a read from a write only without TLS |
| Mark every task that sends on any socket | Marks every reader of S3, and so the whole of a plain night |
| Mark a send on a socket that an unwatched library has connected | Chosen |

`connect` looks its caller up with `dladdr`, and keeps one byte for the descriptor. Each later send
tests that byte, so a pooled connection marks every task that uses it. Python's sockets, uvloop,
Arrow and the drivers under SQLAlchemy are left to the hooks above them, which can tell reads apart.

The mark is the one that a program gets. The result is saved, a lack of memory does not restart the
task, and a second run is announced. That second run still repeats the request.

The cost falls on tasks that only read through such a library: Polars, DuckDB or GDAL on S3, and
Arrow where it is linked to a separate libcurl. Their results use up `saved_per_user`, and they are
paged where they were restarted. `repeatable` lifts that.
