# A script's output can be empty after a full state disk

Status: open

- **Found by:** the record checker, once
- **Showed as:** Every scheduler's disk filled up just after a script was submitted. Later all workers were wiped, and a standby
  took over. The script's output, when read again, was empty, with no error.
- **Cause:** Not traced. Output that the full disk refused was probably never written again.
- **Test:** None yet
