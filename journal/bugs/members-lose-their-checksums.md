# A tile's members failed together after two crashes

Status: fixed

- **Found by:** an independent review of 0.3's promises
- **Showed as:** If the scheduler's machine and a worker's process were lost together, and a bundle
  was then found on disk, one unseeded member made all the others irreplaceable.
- **Cause:** Members' checksums were in neither the journal nor the spill catalogue.
- **Fix:** Graphs are no longer cut into tiles, and the tiles of an older state folder are read as
  plain tasks. See [why tiles were removed](../tiles.md#why-they-were-removed). Each result now has
  a checksum of its own in the catalogue. A bundle that 0.3 left gives its members' checksums as it
  is taken apart. If 0.3 had lost them and the bundle is lost too, nothing says what the members
  were, so each counts as changed when it is made again.
- **Cost:** speed, in graphs with very many short tasks: see [the
  figures](../tiles.md#what-that-costs)
- **Test:**
  `tests/upgrade/test_old_rows.py::test_a_bundle_gives_its_members_results_and_their_checksums`
