# Cancelling a loop of `submit` or `scatter` calls misses those that have not arrived

Status: open

- **Found by:** reading the fix for a cancelled `map`, and then a test on the real programs
- **Showed as:** A program has made 200 `submit` calls of one function, and its state quota holds back
  half. An operator cancels their job. The 96 that had arrived are cancelled, and 104 run.
- **Cause:** Such calls share a job, which later calls may join too. `Intake.take` can't tell a call
  that was made after the cancellation from one that only arrived after it, and lets both run.
- **Fix:** Not tried. Refusing both would cancel a program's new calls until it had heard. An exact fix
  has the cancellation wait until the client has closed the job, which needs a new exchange of
  messages, and a rule for a client that is away. A second cancellation stops the rest.
- **Cost:** None.
- **Test:** `tests/found/test_cancel_misses_calls_on_their_way.py`
