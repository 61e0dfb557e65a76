# A second merge stripped the first one's index

Status: fixed

- **Found by:** an independent test of dataframes and the client
- **Showed as:** Of two merges of one frame that were built apart and computed together, the one
  against an index had its rows numbered from 0, and wrote those numbers to files.
- **Cause:** A merge's unopened side had one key whether or not its shuffle sent the index, so the
  later graph's task replaced the earlier one's.
- **Fix:** The key says whether the index is sent. Of the other keys that exchanges make, only those
  of a shuffle whose sources are Parquet files depended on the rest of the graph, and they have
  their own token now.
- **Cost:** Such a pair shuffles the frame twice.
- **Test:** `tests/exchange/test_together.py::test_graphs_that_share_a_shuffle`
