# On a wrong state folder, a full spill disk deletes the right folder's results

Status: fixed

- **Found by:** an independent review of 0.3's promises
- **Showed as:** New work that fills a worker's disk displaces the results that the present folder
  does not know.
- **Cause:** They give way by design: a worker can't tell a mistake from a deliberate fresh start.
- **Fix:** A worker never deletes them unasked. They leave memory first, stay in it if the disk is
  full, and no longer count as room. `slackwater unclaimed` lists them, and `--delete` gives them
  up. `status`, a paused worker's reason, `ClusterFull` and a failed `retire` or `replicate` name
  the cause and that command.
- **Cost:** After a deliberate fresh start beside old spill folders, their room is not free until an
  operator runs the command.
- **Test:** `tests/core/test_store.py::test_a_wrong_folder_costs_no_result_even_if_the_disk_fills`
