# Writes to one Zarr chunk by integer overwrote each other

Status: fixed

- **Found by:** an independent test of files, object stores and databases
- **Showed as:** 15 to 25 of 40 days in the array.
- **Cause:** Only slices were understood, and anything else took no lock.
- **Fix:** An integer is a slice of one. Any other index locks every chunk.
- **Cost:** Such writes take turns.
- **Test:**
  `tests/libraries/test_unsafe_targets.py::test_a_write_to_one_index_of_a_chunk_takes_its_turn`
