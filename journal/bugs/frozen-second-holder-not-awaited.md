# Only the holder that left last was waited for

Status: fixed

- **Found by:** an independent review of 0.3's promises
- **Showed as:** One of two holders froze, and the other was killed. The result was given up after 4
  s.
- **Cause:** An absence was noted only for last copies, and one for each key.
- **Fix:** Each lost worker's absence lists all its copies.
- **Cost:** A lost worker's keys are kept until they are forgotten.
- **Test:**
  `tests/core/test_generations.py::test_an_earlier_holder_is_waited_for_when_the_last_is_gone`
