# A large folder's listing left files out

Status: fixed

- **Found by:** an independent test of the connectors
- **Showed as:** `read_parquet` on SeaweedFS found 5,000 of 8,960 files, with no error.
- **Cause:** A part of the listing stopped where the next was to begin, at a guessed key. Given a
  folder's name as `StartAfter`, SeaweedFS skips all of that folder.
- **Fix:** A guess only supplies a token. A part goes on until it has itself listed a key from which
  another has continued.
- **Cost:** One more page for each guess: see [the journal](../object-storage.md).
- **Test:**
  `tests/objects/test_listing.py::test_a_server_that_skips_the_folder_that_a_guess_names_loses_no_key`
