# A passing read error on the spill disk deletes last copies

Status: fixed

- **Found by:** an independent test of the core under faults
- **Showed as:** A spill disk fails its reads (EIO) for 2 s, with every byte intact. Each spilled
  result that is read meanwhile is deleted at its first error. 13 of 20 unseeded results gave
  `ResultDiverged` for good, and `status` said nothing of the disk.
- **Cause:** `SpillFile._read_piece` turns any `OSError` into `Damaged`, as if the checksum had
  failed, and `Store.damaged` deletes the copy with no second try. Serving a peer and vouching read
  the same way.
- **Fix:** A failed read is no verdict. It is tried again each second. After 20 s the copy is set
  aside: it goes off the record, so the cluster carries on, but it stays on disk and is offered
  again once it can be read (`core/worker/rereading.py`). A section that fails its checksum now has
  its whole block checked, which tells the two apart.
  What can't be made again is awaited for 5 minutes more, and then fails until the copy is back.
- **Cost:** A sector that is bad for good costs 20 s before its result is made again.
- **Test:**
  `tests/cluster/test_sick_disks.py::test_spilled_results_outlast_a_moment_of_read_errors`,
  and `tests/core/test_rereading.py`
