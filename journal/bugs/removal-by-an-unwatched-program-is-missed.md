# A restarted script skips the writers whose files a program with its own variables has removed

Status: open

- **Found by:** an independent test of scripts with `--restarts`
- **Showed as:** A script cleared its folder with `subprocess.run(["rm", "-rf", out], env={"PATH": ...})`, and had tasks write there. Its next run cleared the folder again, took the writers over, and exited with 0 and no output. `env -i rm` did the same.
- **Cause:** Such a program has neither the gate nor the variable that names the driver. By the code, static and Go programs are as unseen.
- **Fix:** None yet. `watch_unseen_writer` knows of such a program before it starts, and could ask the driver as a removal does.
- **Test:** `tests/recall/test_unnoticed.py::test_files_that_a_program_with_its_own_variables_removes_are_written_again`
