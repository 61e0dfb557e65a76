# An uploaded file does not reach a library that has imported the module

Status: fixed

- **Found by:** uploading `rates.py` after a task, a plugin or a preload had imported a library that
  uses an installed `rates`, or an earlier upload of it.
- **Showed as:** The library went on with the old code, with no error, as in 0.4. Dask reloads the module
  in place, so `rates.RATE` and the old functions' globals change, and only names taken by `from` don't.
- **Cause:** The old module left `sys.modules`, but the library still referred to it.
- **Fix:** A process that has run tasks ends rather than hide a module that it has, so the library is
  imported afresh, as for a job's packages. That can't help with what set-up imported, which every fork
  inherits. There the upload is run in the old module, as in Dask, and its globals are swapped back for another
  user's task. Folders and the standard library are not reloaded.
- **Tried first:** the old module passed its attributes on to a new one. But old functions use their globals
  directly, so what a setter that the library had taken by `from` stored, nothing else saw.
- **Cost:** A fork. Such an upload is imported before its user's first task in each process, and fails
  that user's tasks by name if it can't be.
- **Test:** `tests/cluster/test_kits.py::test_an_upload_reaches_a_library_that_an_earlier_task_imported`,
  and the five after it
