# A restart with a lower `spill_limit` deletes saved results

Status: fixed

- **Found by:** an independent test of the operator's tools
- **Showed as:** A worker is stopped with SIGTERM, and started with the same name and folder but a
  lower `--spill-limit`. It deletes 6 of its 8 last copies with nothing in its log, though all would
  fit in its memory.
- **Cause:** `core/worker/enrolment.py` (`restore`) uncatalogues and punches whatever lies past the
  limit's place in the file.
- **Fix:** All that is found is kept. The limit only refuses new writes until there is room under
  it. What a smaller memory cap can't list stays in the file too.
- **Cost:** The file may be over a lowered limit until its results are released.
- **Test:** `tests/deploy/test_nodes.py::test_a_lower_spill_limit_deletes_no_saved_result`
