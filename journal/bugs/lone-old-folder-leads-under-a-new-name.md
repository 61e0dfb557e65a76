# A snapshot from before any standby led under a new name, though etcd knew of later work

Status: fixed

- **Found by:** an independent review of the simulator of roll calls, which excused it in 18 of 12,000 stories
- **Showed as:** A disk was rolled back, without the file `restored`, to when its scheduler was alone. Under
  a new name it led at once. A confirmed write was gone, and the standby that had it exited.
- **Cause:** The former name's record was consulted only if some rival was in doubt, and this folder named none.
- **Fix:** A folder that lacks the former name's mark waits for every scheduler that etcd has enrolled there.
  The simulator now excuses a leader only if no worker is left, and it has etcd's mark.
- **Test:** `tests/core/test_election.py::test_so_does_an_unmarked_folder_from_when_it_was_alone`, and the stories
  993 and 7855 in `tests/sim/test_effects.py`
