# Where the night's time goes, on 2,000 workers

**The question.** On one machine the lake night waits for its lookup table and for the bucket. At the
fleet's size the client, the scheduler, a 2,000-way broadcast and a wide shuffle join in. Which of
them sets the night's length? One machine can't run 2,000 real workers with pandas loaded.
