# Some scripts are refused a restart that would have done no harm

Status: open

- **Found by:** an independent test of the fixes to writers and restarted scripts
- **Showed as:** Status 125, with the data intact, for such scripts as these:
  - It can't resume, and its tasks write files that it does not clear, though a repeat would only replace them.
    The release restarts those, such as a `to_parquet` without `overwrite=True` of a frame that has the time in it.
  - It writes the headers of two new files, or its tasks write to a temporary folder of its own.
  - It is lost after `to_parquet(append=True)`.
  - It prints, or opens with `"a+"`, a file that later tasks append to.
  - It and a task both read a parameter through boto3, which sends that as a `POST`.
- **Cause:** Nothing shows what a repeat will call its files, or what a script does with what it reads.
  Each looks exactly like a script that would [repeat](starting-over-repeats-a-random-name.md) or
  [lose](resumed-script-counts-what-is-left.md) rows, and two rounds of rules that guessed were each broken.
- **Fix:** Where it can be shown. Set-up may write to its tasks' log. A clearing counts though it had nothing
  to remove in the first run, also by a loop or by `rm -rf`. A script that differs starts over if it clears
  its tasks' appends. For the rest, annotate the tasks `repeatable`, or read in a task.
- **Left:** A fix is possible for some. Dask's writers could name their files before they write, and a run
  that starts over is now kept from reading what is left. That was not built: the count of files is known
  only once the graph is optimised, and a wrong forecast would end with mixed output.
- **Test:** `tests/recall/test_open_restarts.py::test_a_script_whose_repeat_would_do_no_harm`, and for what is
  fixed `tests/recall/test_whole_runs.py`
