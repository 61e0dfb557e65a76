# A reader meets a table, array or file that a second run is rewriting in place

Status: open

- **Found by:** an independent test of the clients and connectors
- **Showed as:** Tasks export CSV files and return their large frames. Later tasks read the files, and
  a worker is killed in between. The job counts 3 million rows of 4, with no error. Likewise for an
  SQLite table or a Zarr array that is replaced. The last release has it for files.
- **Cause:** The lost frames are made again, which empties and refills their files in place. Nothing
  tells the scheduler that a reader needs those.
- **Fixed in part:** A second run's `open(path, "w")` of its last run's file gives a hidden draft, which is renamed when it is closed (`task/redrafting.py`). It is renamed sooner if the run may look for it, and dropped if native code has meanwhile replaced the file, as Arrow does for pandas.
- **Left:** Files that native code or a program writes, or that are written in several steps, and tables and arrays.
- **Cost:** The file briefly takes twice its space, and loses its extended attributes. While a draft is open, `os.stat` of the path shows the old file. A killed run leaves its draft until the next. Five tests that watch a file as it is rewritten now open it with `w+`.
- **Test:** `tests/task/test_redrafting.py`, and `test_others_find_a_file_whole_while_it_is_rewritten` in `tests/task/test_fenced_sources.py`, whose second case is an expected failure
