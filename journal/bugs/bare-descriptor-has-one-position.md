# Task processes mix up their positions in a bare descriptor that is read and written

Status: open

- **Found by:** the fix of a related bug
- **Showed as:** Set-up opens a file to read and write, with `os.open` or a C library. If it leaves the position at the end, slots that seek and read it may get each other's records, as in 0.3. If it leaves it elsewhere, slots that write without seeking overwrite each other.
- **Cause:** Seeks and reads are noticed only on Python's file objects. For other descriptors the position at the fork decides.
- **Fix:** not tried yet
- **Cost:** none
- **Test:** `tests/found/test_forks_overwrite_shared_file.py::test_each_process_has_its_own_position_in_a_bare_descriptor`
