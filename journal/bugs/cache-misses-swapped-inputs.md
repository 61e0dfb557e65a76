# The cache missed two inputs that had traded places

Status: fixed

- **Found by:** an independent test of the clients
- **Showed as:** After two folders swapped their names, a task that took a file from each gave its old answer.
- **Cause:** A name had its inputs' stamps in sorted order, and a rename changes no file's times.
- **Fix:** Stamps keep their order, and a version has the file's inode.
- **Test:** `tests/recall/test_coverage.py::test_a_random_program_gives_a_plain_runs_answer_after_any_change` and `tests/recall/test_names.py::test_inputs_that_trade_places_change_the_name`
