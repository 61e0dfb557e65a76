# Tasks shared one position in a file that set-up had opened

Status: fixed

- **Found by:** an independent review of 0.3's promises
- **Showed as:** Tasks on several slots that sought and read in a plugin's file returned each other's records.
- **Cause:** Forks share an open file's position, and only threads and sockets were looked for.
- **Fix:** A fork opens each readable file again, at the same position: one that is also written, when it first seeks or reads. Pipes to other programs count as connections, and a plugin that leaves one is set up in each process.
- **Cost:** One look at the open files for each fork.
- **Test:** `tests/cluster/test_plugins.py::test_each_process_has_its_own_position_in_a_file_of_set_up`
