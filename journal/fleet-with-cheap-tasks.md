# What limits a fleet once a task is cheap

**The question.** On one machine the nodes' cores and its one disk hide the scheduler. With
[the board](board.md) and the native table, what limits 3.5 million tasks on 14 machines, and 1,000
paced nodes? And do [threads](data-threads.md) speed up a broadcast over real, encrypted links?
