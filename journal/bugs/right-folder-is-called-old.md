# After a start on a wrong folder, the right one was taken for an old copy

Status: fixed

- **Found by:** an independent review of 0.3's promises
- **Showed as:** Its queues and variables were marked out of date for good.
- **Cause:** Workers merged the stamps of all folders into one table.
- **Fix:** Stamps list the starts of their folder, and a worker keeps up to three folders' apart.
  They count only against a folder from which theirs descends, or which went less far with their
  last common scheduler.
- **Cost:** Up to 1 KiB more in the folder's row of stamps.
- **Test:**
  `tests/core/test_coordination.py::test_what_was_done_on_a_wrong_folder_is_not_held_against_the_right_one`
