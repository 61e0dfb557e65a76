# A script's filters of warnings miss the tasks of its `LocalCluster`

Status: stated limit

- **Found by:** an independent test of the fixes to the client
- **Showed as:** With NumPy's `RankWarning` made an error, a task returned a bad fit that the script refused. Dask agrees with the script. Now fixed: `set_printoptions(threshold=numpy.inf)` was dropped, and an option whose `with` block the cluster was made in outlasted that block.
- **Cause:** Filters of warnings are not handed on. `inf` is no literal. Options were noted once, even temporary ones (system/library_options.py).
- **Fix:** Partly done. Any number is handed on. If a noted option changes later, its new value goes with each job's variables. Set filters within the task, or in a plugin.
- **Left:** NumPy's print options are each thread's own, and only the thread that made the cluster is followed. So another thread submits with those that it last had. An asynchronous client, whose cluster is made on a thread that ends, kept those of an ended block for good. That is fixed: once the thread has ended, each job takes its own thread's.
- **Tried:** Handing filters on [failed sound tasks](scripts-filters-fail-sound-tasks.md). A filter's effect depends on which imports came before it, and only running the script again repeats that order. Sending the script's whole list would keep the order, but not where each filter was set. On Dask, a filter at the top level made a task raise, and the same one under `if __name__ == "__main__"` did not. The client's list is the same in both, so handing it on would fail programs that run on Dask.
- **Cost:** About 9 µs a submission for each noted option of pandas. Tasks get new processes when such an option changes. `client.run`, plugins and other programs' clients still see its first value.
- **Independent review:** Confirmed for the kind: a process's state can't be listed, and a script's top level can't be run again without repeating its effects. Filters alone could be handed on, with a hook that suspends them during imports and sorts them again afterwards. That would still guess the script's order of imports, and would make a `LocalCluster` differ from the real cluster that the script moves to, where Dask hands on none either. Refusing to start under an error filter would bar `python -W error`. [The manual](../../docs/reference/what-a-task-may-rely-on.md#the-scripts-own-settings) states it.
- **Test:** `tests/deploy/test_library_options_gaps.py`, `tests/deploy/test_library_options.py::test_an_option_that_a_block_set_ends_with_the_block`
