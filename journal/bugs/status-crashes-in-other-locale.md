# `status` and `history` crash on a letter that the terminal's encoding lacks

Status: fixed

- **Found by:** an independent test of the operator's tools
- **Showed as:** With Latin-1 output, one user's job name with a Polish letter gives everyone's
  `status` and `history` a UnicodeEncodeError. `shared`, `report` and `user list` do the same, and
  the ellipsis of a shortened name is enough.
- **Cause:** `cli/__init__.py` leaves standard output's errors strict.
- **Fix:** What the output's encoding lacks is printed as a backslash escape.
- **Cost:** none
- **Test:** `tests/cli/test_locales.py::test_commands_print_what_the_terminal_cannot_spell`
