# Two dicts got one token

Status: fixed

- **Found by:** an independent test of the connectors
- **Showed as:** `agg`, `from_sequence` and `delayed(pure=True)` gave one call the answer of another,
  if their dicts had the keys `"piece"` and `"listed"` and differed only in the second.
- **Cause:** The Parquet planner notes each file's version in its part, and kept that out of names
  by changing the token of every dict.
- **Fix:** Dask's tokens of dicts are left alone. The notes are dropped only as a plan, or a task of
  Dask's Parquet reader, is hashed.
- **Test:** `tests/objects/test_names.py::test_no_key_of_a_users_dict_is_left_out_of_its_token`
