# Tasks ran twice because a healthy machine was swamped

Status: fixed

- **Found by:** a join on 1,000 real nodes, with no fault
- **Showed as:** Two machines were called slow for a while, and 49,387 tasks ran again, with their side
  effects.
- **Cause:** Blocks were remade once a machine had sent under a fifth of the usual rate for 2 s while
  readers waited. A healthy machine with many nodes does that when it is swamped.
- **Fix:** That verdict now only moves work. Blocks are remade after 60 s of that, or 20 s at under a
  sixteenth, or if the
  machine's own workers have timed its disk as 16 times slower. This was shown in the simulator: the
  join was not run again on 1,000 nodes, and a machine that is swamped that badly for that long still
  has its blocks remade.
- **Cost:** An exchange waits 20 to 60 s longer for a link that really is slow.
- **Test:**
  `tests/scenarios/test_sick.py::test_a_machine_that_is_swamped_for_some_seconds_has_nothing_made_again`
