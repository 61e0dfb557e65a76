# Ties come in another order than one machine's after a second `persist`

Status: fixed

- **Found by:** an independent review of 0.3's promises
- **Showed as:** After persist, filter, persist, `set_index` and `sort_values` order equal keys
  otherwise, so "the first row of each key" keeps other rows. The order is the same on every run.
- **Cause:** Dask seeds its sampling with a hash of the frame's whole history, which includes the
  values of the first persisted frame. Those may have been released by then.
- **Fix:** A `persist` of persisted data notes the texts that Dask would hash, with blanks for the
  values. Tasks hash the values and fill the blanks, and the client keeps only the name that results
  (`dask_compat/seeds.py`). It goes with the frame when that is published. A sort, `.values` and
  `to_bag` first give persisted frames one machine's names, and fusion ignores our marks, which had
  also made some sorts differ from run to run. Two cases are left: `ties-differ-after-fused-steps.md`
  and `ties-differ-with-persisted-text.md`.
- **Cost:** Each `persist` of a persisted frame reads that once more, without waiting. `.values`,
  `to_dask_array` and `to_bag` of a persisted frame wait for it, and read it the first time. Later
  sorts of one persisted frame no longer read it again.
- **Test:** `tests/graph/test_seeds.py::test_ties_come_in_one_machines_order`,
  `test_steps_are_fused_in_one_machines_order`
