# On a wrong state folder, a full spill disk deletes the right folder's results

Status: open

- **Found by:** an independent review of 0.3's promises
- **Showed as:** New work that fills a worker's disk displaces the results that the present folder
  does not know.
- **Cause:** They give way by design: a worker can't tell a mistake from a deliberate fresh start.
- **Fix:** Not tried. Never deleting them would leave a cluster whose folder is really lost with
  full disks, so it needs a command by which an operator gives them up.
- **Cost:** none
- **Test:** `tests/core/test_store.py::test_a_wrong_folder_costs_no_result_even_if_the_disk_fills`
