# The cache gave an old answer when it had not found a task's file

Status: fixed

- **Found by:** an independent test of the clients, and the review of the release
- **Showed as:** A changed file still hit if its path was computed, or was in a record array, an Arrow list, bytes, a polars scan or a `sqlite:///` URL. So did a computed URL, and any function with a variable called `piece`.
- **Cause:** A name had only the strings that looked like paths, and nothing checked that guess. Any value with the strings `piece` and `listed` passed for a part of Dask's Parquet reader.
- **Fix:** [What a name does not cover is not kept](../what-a-name-does-not-cover.md). A reader is known by its type, and its files are always looked up.
- **Test:** `tests/recall/test_coverage.py::test_a_random_program_gives_a_plain_runs_answer_after_any_change`, `::test_a_file_that_no_search_finds_is_read_again_and_is_named`, `::test_a_database_in_a_file_is_read_again` and `::test_a_web_page_is_fetched_again`
