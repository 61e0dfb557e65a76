# A second run updates an object or table again, as its read went unseen

Status: fixed

- **Found by:** an independent test of the clients and connectors
- **Showed as:** After one killed worker a stored value had gone up by two. The task had read it with `pd.read_parquet` through Arrow's S3 client, by an S3 copy, or with SQL such as `FROM 't'`, `FROM [order details]` or `FROM (...) a, t`.
- **Cause:** Arrow scans datasets in C++, a copy's source was not noted, and only plain lists of names after `FROM` were understood.
- **Fix:** Scans and copies note their objects. Any name that stands where a table could, after a statement's first `FROM`, counts as read.
- **Mended after review:** The first fix missed sorts, joins, unions, a fragment's `open` and `Scanner.from_dataset`, and copies of keys with `=` or a space, which botocore quotes in place. It took an absent object for a source, and failed reads of local files whose names are not UTF-8. The look-up of SQLite's views was locked out by the run's own large transaction, so a plain refill got `DataLost`.
- **Cost:** A second run is stopped if it replaces an object in a dataset that it scanned, though a filter skipped that object. Likewise if it refills a table that has the name of a column by which it sorted.
- **Since:** [Replays](../replays.md) have replaced the rights that a second run had.
- **Test:** `tests/task/test_fenced_databases.py` and `tests/task/test_fenced_objects.py`
