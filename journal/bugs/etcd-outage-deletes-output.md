# An outage of etcd deletes scripts' stored output

Status: fixed

- **Found by:** an independent test of the promises, under faults
- **Showed as:** With etcd away for 4 s, two ended scripts' 2,000,000 bytes each became 0 and 951,424.
- **Cause:** Any error of the journal counted as a disk with no room, and all output was cut to fit that.
- **Fix:** The room for output never falls below what it has held, and 1 MiB more.
- **Cost:** Stored output no longer gives way when something else fills the disk.
- **Test:** `tests/core/test_submitted_scripts.py::test_trouble_with_the_journal_deletes_no_stored_output`
