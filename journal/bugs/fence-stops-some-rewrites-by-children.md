# The fence stops some harmless rewrites by a second run's children

Status: fixed

- **Found by:** the fix of [a wider bug](fence-stops-harmless-nested-work.md)
- **Showed as:** A finished task that submits others loses its large result. Its second run fails
  with `DataLost`, though nobody else has written, if it replaces:
  - a file that one of its first run's tasks made and another added to, such as an SQLite file;
  - a table that one of them wrote, as by `to_sql(if_exists="replace")`; or
  - an S3 object that a child wrote.

  A new name for each run, or annotating the parent `repeatable`, avoids each.
- **Cause:** A family owns only files that one of its tasks wrote whole.
- **Tried:** Lending a family the stamps of its objects and partly written databases. But one task
  may read such a thing and another replace it, and only reads of whole files are shared, so an
  update could be repeated in silence. Letting a first run's children own what their parent has made
  would bring back [another silent loss](last-writer-owns-a-shared-file.md).
- **Fix:** The parent's result is saved at any size, within its user's allowance. Past that its children are [replays](../replays.md), whose writes to files and objects are left out.
- **Cost:** Past the allowance, a change to an older table still fails with `DataLost`.
- **Test:** `tests/cluster/test_fenced_children.py`
