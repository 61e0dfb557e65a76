# Bits that flip in a page file change a paged task's memory

Status: open

- **Found by:** an independent test of workers at their limits
- **Showed as:** A wrong sum, with no error, after bytes of the spill disk were changed.
- **Cause:** The kernel reads pages back unseen, so there is no moment at which to check them.
- **Tried:** Checksums with a private map noticed the damage, but [made jobs fail that had finished](../whole-transfers.md#a-damaged-page-file), and were undone.
- **Way round:** Put the spill folder on a file system with checksums.
- **Test:** `tests/cluster/test_paging.py::test_a_damaged_page_file_is_noticed`
