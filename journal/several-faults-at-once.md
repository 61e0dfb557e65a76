# Several faults at once, on real machines

**The question.** Each sickness has been timed alone. Does a night of two shuffles on 160 workers still write every row once when
two machines are sick together, when machines lose power or are cut off as it writes, and when the scheduler's link is slow? And
have the latest fixes slowed the clean night? One machine can't answer: its processes share a kernel, so no request outlives a
power cut, and no link is really slow.
