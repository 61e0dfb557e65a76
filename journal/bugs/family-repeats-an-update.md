# A second run repeats an update that two of its tasks share

Status: fixed

- **Found by:** an independent test of [the fix for nested work](fence-stops-harmless-nested-work.md),
  on its author's lead
- **Showed as:** One task of a family reads a file that holds `x`, and another rewrites it with one
  more `x`. After the parent's large result is lost, its second run succeeds and the file holds `xxx`.
  With no lost worker it holds `xx`. The old contents must pass:
  - by a queue to a child that is already running, from its parent or a sibling. From the parent,
    that is new with b97913a2: 005aea11 gives `DataLost` and leaves `xx`;
  - by a queue or variable from a child that is still running; or
  - in a child's exception. 005aea11 repeats these last two as well.
- **Cause:** A read ended the family's right to the file only when it was shared: at a submission, or
  when a child succeeded. Children and siblings that were running never heard of it, as they got
  their stamps when they began.
- **Fix:** Contents can pass by any route, so the file itself tells. The read sets its modification
  time back by a nanosecond, and no stamp then matches it.
- **Cost:** A program that compares exact times takes that file for changed, as does an h5py object
  that was pickled before. Only a file's owner can set its time, and NFS may cache the old one. There
  the read is still shared only as before.
- **Test:** the cases `to_a_running_child`, `from_a_running_child` and `in_an_error` in
  `tests/cluster/test_fenced_families.py`
