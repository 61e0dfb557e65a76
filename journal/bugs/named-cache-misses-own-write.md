# A named cache on another machine's disk gives rows from before a write

Status: open

- **Found by:** an independent test of the fixes to the clients and connectors
- **Showed as:** A read through `simplecache::` with a `cache_storage` gives a file's old rows after
  the script has replaced it. The test stands in for a second disk by putting back a copy of the
  folder.
- **Cause:** A write renews only its own machine's copy, and `system/cached_files` checks only
  temporary caches.
- **Fix:** not tried. A named cache must still work with its store away, so it should drop only the
  paths that the cluster has written. Until then, use `filecache::` with `check_files=True`.
- **Cost:** none
- **Test:**
  `tests/libraries/test_updates_in_place.py::test_a_named_cache_on_another_disk_finds_what_was_just_written`
