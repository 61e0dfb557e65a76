# Levelling backlogs before anyone is idle

## The problem

On 14 real machines, one ran at 60% speed, and the others idled for 13 to 20 s at the end of a 69 s night.
A link carries about a fifth of the parts that its machine works through. Stealing began only once a worker was idle, and used half of the link.

## The design

Once a cycle, each backlog's end is foretold from the rate at which it has shrunk. One that will end a fifth later than the median, and half a second,
gives runs from its far end to the earliest. They run at once, so the link works throughout. Its use is bounded by the bytes that have not yet arrived.

## Figures

In the simulator: five machines of 8 slots and 2,000 parts of 1 MiB each, with links of 40 MB/s. One slows to 60% at the barrier. The link allows about 12 s.

| Option | Second phase, s |
|---|---|
| Stealing alone | 14.4 |
| Moving from the front | 13.8. Those were mostly tasks with two inputs |
| From the far end | 13.8 |
| With 0.5 s of the link on its way, not 0.3 | 14.0. Left out |
| Idle thieves keep off that link, and only bytes that have not arrived count | 13.4. Even machines copied 100 MiB more, since a queue's length jumps as a window is filled |
| A backlog's length includes its window | 13.2. Chosen |

With links of 250 MB/s it went from 12.3 s to 10.7. With even machines, or one that is slow from the start, time and bytes are as before.

## What is left

It has not been run on real machines. The real night also had 8 s of tail in its first phase, which a slow CPU does not cause in the simulator:
that machine just takes fewer parts. One real machine waited for its disk 20 to 40% of the time around then, which is the next thing to look at.

It has since been made [to count by machine](tails.md).
