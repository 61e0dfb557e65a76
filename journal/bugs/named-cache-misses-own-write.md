# A named cache on another machine's disk gives rows from before a write

Status: fixed

- **Found by:** an independent test of the fixes to the clients and connectors
- **Showed as:** A read through `simplecache::` with a `cache_storage` gives a file's old rows after
  the script has replaced it. The test stands in for a second disk by putting back a copy of the
  folder.
- **Cause:** A write renews only its own machine's copy, and `system/cached_files` checked only
  temporary caches.
- **Fix:** Every cache compares a file's version with the store's, once in each task, and a note beside the copy has the version that it was made from. That covers Zarr's asynchronous reads, and a temporary `blockcache::`. A named one is refused in tasks: each process has its own list of the blocks in one shared file.
- **Tried:** Dropping a copy only for a new signature from one of Dask's writers, so that other programs' changes stayed hidden as on one machine. Only S3 has those, and a store that took 3 s to answer gave old rows silently. Then `ukey` as the version, which for HTTP is only the URL.
- **Cost:** One request for each cached file that a task reads. A named cache no longer works while its store is unreachable, and fetches again any copy that has no note.
- **Test:** the tests of caches in `tests/libraries/test_updates_in_place.py`
