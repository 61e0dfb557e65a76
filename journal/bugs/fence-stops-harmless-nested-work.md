# The fence stops nested work that harms nothing

Status: fixed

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
- **Fix:** The owner is a family: a task with all that it has submitted, over all its runs
  (`core/scheduler/again/families.py`). Children's stamps are journalled with each ancestor, and lent
  to its second run and that run's children. Those also tell each other what they make. Names record
  the families that set them. A writer with notes goes on if its target is new, or is a file of the
  family's that it replaces. A finished child's own second run gets nothing from its siblings.
- **Cost:** A new fact in the state folder, of up to 32 KiB for a parent. A parent whose children
  wrote files now counts as having side effects. A family may not replace a file or a name whose
  older value it has read, as that would repeat an update.
  [Three harmless cases](fence-stops-some-rewrites-by-children.md) are still stopped.
- **Test:** `tests/cluster/test_fenced_families.py`
