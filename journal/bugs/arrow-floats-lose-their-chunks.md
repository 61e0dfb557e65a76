# Arrow's floats had other sums once they were stored or shuffled

Status: fixed

- **Found by:** an independent test of the rewrites of Dask's graphs
- **Showed as:** Other last digits in 6 of 8 partitions after `persist`, and in 21 of 24 after a shuffle.
- **Cause:** Arrow adds chunk by chunk. pandas' pickle joins chunks, and so did a shuffle's output.
- **Fix:** Floats are stored with their chunks, and an output has a chunk for each of Dask's pieces. [Some cases remain](arrow-chunks-still-differ.md).
- **Test:** `tests/batches/test_layouts.py::test_shuffled_floats_have_dasks_chunks`
