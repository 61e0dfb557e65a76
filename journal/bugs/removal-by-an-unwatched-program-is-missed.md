# A restarted script skips the writers whose files a program with its own variables has removed

Status: fixed

- **Found by:** an independent test of scripts with `--restarts`
- **Showed as:** A script cleared its folder with `subprocess.run(["rm", "-rf", out], env={"PATH": ...})`, and had tasks write there. Its next run cleared the folder again, took the writers over, and exited with 0 and no output. `env -i rm` did the same.
- **Cause:** Such a program has neither the gate nor the variable that names the driver. By the code, static and Go programs are as unseen.
- **Fix:** A script's programs get the gate whatever variables they are given. One that is static or in Go is taken to change anything, and one that connects to a server, any table or object.
- **Test:** `tests/recall/test_unnoticed.py::test_files_that_a_program_with_its_own_variables_removes_are_written_again`
