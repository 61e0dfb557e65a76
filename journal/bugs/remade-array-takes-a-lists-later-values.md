# An array that is made again in smaller chunks takes the later values of a list

Status: fixed

- **Found by:** an independent test of the connectors
- **Showed as:** A loop changed a list of weights, and multiplied a Zarr array by it each time. The array was one chunk of 128 MB, on a worker of 320 MiB. The medians of both products had the last weights, with no error. A list of axes that was changed after `transpose` made a later rechunk raise.
- **Cause:** `batches/arrays.py` keeps each step's operands, to build it again at a rechunk, a median, a quantile or an `argmax`. `_as_it_is` copies only what has a `shape`, so a list is kept by reference.
- **Fix:** Lists are copied too, with all that is inside them.
- **Test:** `tests/batches/test_remade_operands.py::test_a_list_that_is_changed_later_does_not_change_a_product`
