# A script's filters of warnings miss the tasks of its `LocalCluster`

Status: open

- **Found by:** an independent test of the fixes to the client
- **Showed as:** With NumPy's `RankWarning` made an error, a task returned a bad fit that the script refused. Dask agrees with the script. Now fixed: `set_printoptions(threshold=numpy.inf)` was dropped, and an option whose `with` block the cluster was made in outlasted that block.
- **Cause:** Filters of warnings are not handed on. `inf` is no literal. Options were noted once, even temporary ones (system/library_options.py).
- **Fix:** Partly done. Any number is handed on. If a noted option changes later, its new value goes with each job's variables. Set filters within the task, or in a plugin.
- **Left:** NumPy's print options are each thread's own, and only the thread that made the cluster is followed. So an asynchronous client, or another thread, still submits with those of a block that has ended.
- **Tried:** Handing filters on [failed sound tasks](scripts-filters-fail-sound-tasks.md). A filter's effect depends on which imports came before it, and only running the script again repeats that order.
- **Cost:** About 9 µs a submission for each noted option of pandas. Tasks get new processes when such an option changes. `client.run`, plugins and other programs' clients still see its first value.
- **Test:** `tests/deploy/test_library_options_gaps.py::test_a_task_answers_as_its_script_does`, `tests/deploy/test_library_options.py::test_an_option_that_a_block_set_ends_with_the_block`
