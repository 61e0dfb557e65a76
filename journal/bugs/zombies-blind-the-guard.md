# A thousand zombies hid a program from the guard

Status: fixed

- **Found by:** an independent review of 0.3's promises
- **Showed as:** After 1,100 tasks that ran `true &`, a program without the gate held 906 MiB on a
  node of 512.
- **Cause:** A task process adopts orphans and never reaps them, and the guard listed only a tree's
  first 1,000 processes.
- **Fix:** The lists have no limit, and zombies are kept apart so that they slow no survey. A
  process with over 100 zombies is replaced before its next task. Reaping them could take an exit
  status that user code waits for.
- **Cost:** A new process for every hundred orphans.
- **Test:**
  `tests/cluster/test_strays.py::test_a_program_is_held_to_the_cap_behind_any_number_of_zombies`
