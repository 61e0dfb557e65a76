# Several faults at once, on real machines

**The question.** Each sickness had been timed alone. Does a night of two shuffles on 160 workers still write every row once when
two machines are sick together, and when machines lose power or are cut off as it writes? And have the latest fixes slowed the
clean night? One machine can't answer: its processes share a kernel, so no request outlives a power cut, and no link is really slow.

**The runs.** 3,000 files and 300 million rows, on 20 machines of 8 workers with 640 MiB each, in this order. Every run wrote 3,000
objects whose rows matched the checksum, and small jobs beside it kept their order.

| Build | Fault | Joined, s | Written, s | Tasks recomputed | Small jobs' slowest 1%, s |
|---|---|---|---|---|---|
| 5577e762 | None, just after the input was made | 54.3 | 90.3 | 0 | 1.74 |
| 5f49bce7 | None | 45.7 | 97.2 | 0 | 0.33 |
| 5577e762 | None | 55.5 | 104.3 | 0 | 1.03 |
| e0737153 | From 35 s, one link of 50 Mbit/s, and another machine cut off from 15 of its 19 peers | 93.1 | 138.2 | 1,503 | 0.75 |
| e0737153 | None until it had ended: the faults came too late | 45.5 | 76.2 | 0 | 0.48 |
| e0737153 | As it wrote: two machines cut off for 30 s, two power cuts, and one paused for 15 s | 42.3 | 121.2 | 11,493 | 0.38 |

**The answer.** No row was lost or repeated. The slow link got its verdict after 16 s, and the half-cut machine after 36 s.

These machines were slower than [the last set](where-the-time-goes.md), and clean runs differed by a third, so the ratios are rough:
two sick machines cost 1.3 to 1.8 times a clean run. The clean night can't be told from the release's. Small jobs waited longer than
the release's in all three clean runs, though that is one run of the release.
