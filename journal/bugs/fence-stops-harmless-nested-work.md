# The fence stops nested work that harms nothing

Status: open

- **Found by:** an independent test of the fixes to restores and second runs' children
- **Showed as:** A finished task that uses its client loses its large result. Its second run fails
  with `DataLost`, though nobody else has written, if:
  - a child saves its file again, or changes or removes one that the run has just made;
  - it writes a new table by Dask's `to_sql`, or a new file by `to_csv(single_file=True)`;
  - it reports progress in a variable, or again shares a future by a variable or a dataset; or
  - it changes what a child wrote: it removes a temporary folder, calls `to_zarr(mode="w")`, or
    creates an Optuna study in an SQLite file that children fill.

  All of these recovered on the last release. Annotating the parent `repeatable` avoids each.
- **Cause:** Files belong to one task, and names to one run. So a parent and its children are
  strangers, to each other and to their forerunners. A writer with notes is refused whatever its
  target.
- **Next step:** Have children report their stamps to their parent's record, and lend them the
  parent's. Record which task last set each name. Let a writer with notes go on if its target is
  new. Undoing the fence would bring back a silent loss.
- **Test:** the first expected failure in `tests/cluster/test_fenced_families.py`
