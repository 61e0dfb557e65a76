# Slices of a right merge kept a key's negative zero

Status: fixed

- **Found by:** random programs, with the sizes at which work is cut lowered
- **Showed as:** With a key of `Int32` on the left and floats on the right, rows that matched nothing
  had -0.0 where one machine gives 0.0.
- **Cause:** pandas rebuilds such a key through the left's type, but not in a slice with no match.
- **Fix:** A right or outer merge whose keys differ in type is left whole if one is -0.0.
- **Test:** `tests/batches/test_sources.py::test_a_key_that_is_cast_to_the_other_sides_type_loses_its_sign`
