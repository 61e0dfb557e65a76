# A Zarr update in place applies twice after a `persist`

Status: fixed

- **Found by:** an independent test of the clients and connectors
- **Showed as:** `(x + 1).persist().to_zarr(x's array)` returned normally after a killed worker, and 500,000 of 16 million values had gone up by two. So did an update whose reader was the user's function.
- **Cause:** The graph that writes does not show the read, and Zarr's chunks carried no [signature](unseen-update-applies-twice.md).
- **Fix:** `store` signs each chunk before Zarr renames it into place, or as it is uploaded, and fails first if its run has read its own output.
- **Cost:** One system call for each chunk. Such a job now fails after a lost worker. A chunk that Zarr deletes, as it holds only the fill value, carries no signature.
- **Test:** those with `zarr_update` in their names in `tests/libraries/test_updates_in_place.py`
