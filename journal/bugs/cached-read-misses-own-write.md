# A read through a cache gave rows from before the script's own write

Status: fixed

- **Found by:** an independent test of the clients and connectors
- **Showed as:** Writing and reading `simplecache::s3://…` in turn gave a mix of old and new
  partitions. A single CSV stayed at its first version.
- **Cause:** Each process has its own temporary cache, and a write renews only the writer's. A single
  CSV was committed beneath the cache, and so renewed none.
- **Fix:** A temporary cache compares a file's version with the store's whenever listings have been
  outdated. A staged CSV drops its cached copy, in its last task and in the client
  (`system/cached_files`). [A named `cache_storage`](named-cache-misses-own-write.md) came later.
- **Cost:** One request for a file's details in each task that opens it through a temporary cache.
- **Test:** `tests/libraries/test_unsafe_targets.py::test_a_read_through_a_cache_finds_what_was_just_written`
