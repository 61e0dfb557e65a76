# `da.image.imread` reads a relative path in the worker's folder

Status: fixed

- **Found by:** a search for other readers and writers that take a relative path
- **Showed as:** The client lists `*.png` in its working folder, and workers that run elsewhere find
  no such files, or others of the same names.
- **Cause:** The tasks held the relative names.
- **Fix:** With Dask's default reader the pattern is made absolute. A reader that the program passes
  gets the names as Dask gives them, since it may take more from a name than where the file is. Like
  any function of the user's, it runs in the worker's folder, as on dask.distributed.
- **Cost:** Workers must see the files at the client's absolute path.
- **Test:** `tests/libraries/test_relative_paths.py::test_images`
