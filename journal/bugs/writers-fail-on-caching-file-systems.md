# Dask's writers failed on `simplecache::` and `filecache::` paths

Status: fixed

- **Found by:** comparing 44 writes with those of Dask on one machine
- **Showed as:** `TypeError: 'classmethod' object is not callable`, with no fault.
- **Cause:** Drafts were opened through a copy of the file system. fsspec's caches look their
  attributes up in a way of their own, so they can't be copied like that.
- **Fix:** A proxy replaces `open` alone. A cache's local file is discarded if its run raises.
- **Test:** `tests/libraries/test_whole_files.py::test_a_caching_file_system_gets_what_dask_writes`
