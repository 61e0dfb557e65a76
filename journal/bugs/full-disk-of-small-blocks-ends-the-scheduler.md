# A scheduler that starts on a full disk of small blocks dies of SIGBUS

Status: fixed

- **Found by:** an independent test of the operator's tools
- **Showed as:** On a full ext4 with blocks of 1 KiB, a scheduler that restarted, or came back as a standby, died with no message. The last release does the same.
- **Cause:** SQLite writes one byte to each page of its log's index, and then maps it. That allocates only one of a page's blocks.
- **Fix:** On such a disk the journal first tries for room. If there is none it gives up the ballast, or else reports the full disk.
- **Cost:** None.
- **Test:** `tests/runtime/test_journal.py::test_a_full_disk_of_small_blocks_is_opened_only_with_the_ballasts_room`
