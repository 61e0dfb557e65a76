# Every worker fetches a job's function from the scheduler

Status: fixed

- **Found by:** a profile of the scheduler on 2,000 workers
- **Showed as:** The scheduler spent 4.6 s of the lake night on handshakes. We take this for the cause: the night's reading function is a literal of 9 KB.
- **Cause:** A function or argument of over 4 KiB is a literal. Under 2 MiB it went down no tree until it had holders, and as a job begins all workers ask before any has it.
- **Fix:** It goes down a tree from the start, if over 64 tasks take it on over 64 workers.
- **Test:** `tests/scenarios/test_small_literals.py`

At first this made a map take 12 to 74 s, for 0.5, where workers reached the scheduler but not each other, as an independent test of the fix showed.
So a follower of a small result asks the scheduler if its link has not opened in 0.8 s: `tests/runtime/test_peers.py`.
