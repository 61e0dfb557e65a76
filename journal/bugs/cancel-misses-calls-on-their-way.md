# Cancelling a loop of `submit` or `scatter` calls misses those that have not arrived

Status: fixed

- **Found by:** reading the fix for a cancelled `map`, and then a test on the real programs
- **Showed as:** A program has made 200 `submit` calls of one function, and its state quota holds back
  half. An operator cancels their job. The 96 that had arrived are cancelled, and 104 run.
- **Cause:** Such calls share a job, which later calls may join too. `Intake.take` could not tell a call
  that was made after the cancellation from one that only arrived after it, and let both run.
- **Fix:** Every later batch of a cancelled job is refused. The cancellation tells the job's client
  to put new calls in another job (`CloseJob`), and is answered once the client has said so.
- **Cost:** A cancellation waits up to 3 s for a busy client. One that has not heard by then, or is
  away, also has those calls cancelled that continue the loop before it hears.
- **Test:** `tests/client/test_reach_of_cancel.py::test_cancel_reaches_calls_that_were_made_before_it`
