# A second run repeats an update that two of its tasks share

Status: open

- **Found by:** an independent test of [the fix for nested work](fence-stops-harmless-nested-work.md),
  on its author's lead
- **Showed as:** One task of a family reads a file that holds `x`, and another rewrites it with one
  more `x`. After the parent's large result is lost, its second run succeeds and the file holds `xxx`.
  With no lost worker it holds `xx`. The old contents must pass:
  - by a queue to a child that is already running, from its parent or a sibling. From the parent,
    that is new with b97913a2: 005aea11 gives `DataLost` and leaves `xx`;
  - by a queue or variable from a child that is still running; or
  - in a child's exception. 005aea11 repeats these last two as well.
- **Cause:** A read ends the family's right to the file only when it is shared: at a submission, or
  when a child succeeds (`Families.finished`). Children and siblings that are running never hear of
  it, as they got their stamps when they began.
- **Test:** `tests/cluster/test_fence_gaps_in_families.py::test_an_update_that_two_tasks_share_is_made_once`,
  expected to fail
