# A Parquet file that was written in batches had other bytes

Status: fixed

- **Found by:** an independent test of daily work
- **Showed as:** The same values, but a checksum that depended on the worker's cap.
- **Cause:** Pages end by the chunks of Arrow's text, and each batch was a chunk.
- **Fix:** Each row group has the whole's chunks: one, or one for each part of a concatenation. [Some cases remain](arrow-chunks-still-differ.md).
- **Cost:** One column of a row group is there twice for a moment.
- **Test:** `tests/batches/test_layouts.py::test_a_parquet_file_has_the_same_bytes`
