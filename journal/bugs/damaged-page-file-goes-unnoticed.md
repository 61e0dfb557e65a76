# Bits that flip in a page file change a paged task's memory

Status: open

- **Found by:** an independent test of workers at their limits
- **Showed as:** A wrong sum, with no error, after bytes of the spill disk were changed.
- **Cause:** The kernel reads pages back unseen, so there is no moment at which to check them.
- **Fix:** None yet. [The options](../whole-transfers.md#a-damaged-page-file) each need the faults to pass through the gate.
- **Test:** `tests/cluster/test_paging.py::test_a_damaged_page_file_is_noticed`
