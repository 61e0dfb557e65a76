# A named cache on another machine's disk gives rows from before a write

Status: open

- **Found by:** an independent test of the fixes to the clients and connectors
- **Showed as:** A read through `simplecache::` with a `cache_storage` gives a file's old rows after
  the script has replaced it. The test stands in for a second disk by putting back a copy of the
  folder.
- **Cause:** A write renews only its own machine's copy, and `system/cached_files` checked only
  temporary caches.
- **Fix:** A named cache of S3 drops its copy when the object has a new
  [signature](unseen-update-applies-twice.md) from one of Dask's writers, or from the commit of a single or appended CSV. If the store gives no answer
  in 3 s, the copy is used, and the store is not asked for 30 s. Other stores carry no signature.
- **Cost:** One `HEAD` for each cached object that a task reads.
- **Left:** Stores other than S3 carry no signature. Their own versions would not do, since on one machine a named cache keeps its rows when another program replaces the file. A named `blockcache::` gives old rows after a write, but so it does with Dask's synchronous scheduler. There they are the first rows read, while on a cluster each process keeps its own, so one answer can mix two writes.
- **Test:** the tests of a named cache in `tests/libraries/test_updates_in_place.py`, of which the last is an expected failure
