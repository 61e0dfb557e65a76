# `astype(np.float32)` failed for an array with chunks of over 32 MiB

Status: fixed

- **Found by:** Dask's own tests, with small chunks taken for large
- **Showed as:** `TypeError: unbound method generic.copy() needs an argument`, in the client. No release had it.
- **Cause:** The arguments of such a step are copied if they have a `shape` and a `copy`. NumPy's classes have both.
- **Fix:** A class is never copied.
- **Cost:** none
- **Test:** `tests/random_programs/test_finds.py::test_a_large_chunk_is_cast_to_any_form_of_type`
