# Link processes, and failing over at the peak

## The problem

On 1,000 real nodes the scheduler's core was full while the machines were half idle. Its benchmark
had hidden that: stand-ins that finish at once get deep windows and send few frames, and had no TLS.
With a pace of 50 ms and TLS, 2,000 stand-ins cost 59 µs a task, and 30% of a core when idle. A
profile gave sockets, TLS and the loop about half.

A takeover halfway through that night stalled in recovery. Nothing pinged the workers meanwhile, so
675 healthy ones dropped their links, 41,888 tasks were recomputed, and work resumed after 40 s.

Figures below are from `benchmarks/scheduler_alone.py` and `takeover.py`, with 2,000 stand-ins, on a
32-core virtual machine whose load average was 25 to 110. One run each, unless a range is given. CPU
time for the same work varied by a third with that load, so small differences mean nothing.

## The design

| Question | Chosen | Instead of |
|---|---|---|
| Who accepts? | The scheduler. It reads the preamble, which says "worker", and passes the descriptor on before TLS begins | A second port, or link processes that pass clients back. Firewalls and addresses stay as they were |
| Small clusters | The first 32 links stay in the scheduler, in the same `Switchboard` that a link process runs | A hop and a process for every cluster |
| Who is alive? | Each beat lists the links that sent any byte. The scheduler's one clock of silence judges them | A second judge in each link process |
| A link process is late | That clock stops for all | Excusing its workers, which we built first. Every excuse restarted a dead worker's timeout |
| One dies | Its workers are only silent, until they call again with their inventories | Treating it as their loss |
| The scheduler is busy | Pings go on, but 8 s apart | Pinging as usual. Workers look for a new leader after 2.5 s of silence, so a frozen leader's link processes would have kept them from it |
| The scheduler is behind | The trunk fills, and then each worker's channel | Credits, which bound nothing more |

## Each step

| Step | Deciding process, idle | µs a task | Link processes, idle |
|---|---|---|---|
| Before; 600,000 tasks | 30% | 59 | |
| Link processes | 5.6 to 6.8% | 36 to 49 | 38 to 48% |
| An unchanged heartbeat wakes no one; the cluster's room is a running sum | 5.2% | | 30% |
| Placement no longer sorts idle workers each cycle | 3.6 to 3.9% | | |
| With tiles; 3.1 million tasks | 3.6% | 21.0 | 26% |
| Gathering by the number of busy workers; policy cycles rest while no job runs | 3.0% | 20.0 | 30% |
| The same; 6.2 million tasks, so wider tiles | 3.5% | 12.3 | 34% |

The aim of 5 µs a task is missed here. With tiles, framing is about a sixth of what is left, heartbeats
and timesheets a twentieth, and the rest is the state machine.

One task's round trip on two workers, pinned to three busy cores, ten runs each alternately: a median
of 2.8 ms before and after, and 0.95 ms of the scheduler's CPU before and 0.94 after.

- **Gathering.** The first rule held reports for longer the more the last frame had, up to 10 ms. One
  small frame ended it, and on 1,000 real nodes half of the scheduler's samples were in the bare loop.
  Now the scheduler names the period: 1 ms for each 50 busy workers, up to 20. With 1,000 busy
  stand-ins it then turned 80 to 160 times a second. On this machine that gained only 5%.
- **Merging timesheets** in link processes was not built. They are 1 to 2.5% of the profile.
- **Workers held slow tasks' reports** for up to 150 ms, to save frames. Side by side and twice,
  the deciding process took 47.3 and 38.9 µs a task with that rule, and 48.9 and 39.0 without, so it
  is gone. Link processes pay 7 to 10% more. Heartbeats still ride with reports, for their sake.
- **Polling `status`** without a pause took the idle scheduler from 6% to 43%. Askers now wait for the
  next look and share it: 8.4%. A cache would have been as cheap, but could give an answer that is
  older than the asker's own last change.

## Failing over

The leader and its link processes are frozen halfway through the night.

| Night | Records | Leads | All are back | End of recovery | First and median worker has work | Recomputed |
|---|---|---|---|---|---|---|
| 1.5 million tasks, no tiles | 584,000 | 3.3 s | 7.9 s | 2.6 s | 11.5, 12.1 s | 0 |
| 6.2 million, with tiles and the changes below | 323,000 | 3.3 s | 6.9 s | 0.8 s | 7.8, 8.7 s | 0 |
| The same, and 250 workers are frozen too | 323,000 | 3.6 s | 6.0 s | 1.0 s | 10.7, 11.4 s | 302,112 |

No healthy worker dropped its link in any run. What was recomputed in the last was the frozen
workers' share.

- **A second went to waiting for an absent client**, after the wait for workers, and each worker's
  return started the wait for the rest again. Both now run from when most workers are back.
- **Five passes over all tasks** became one, and checksums that are already known are not sorted. That
  took the end of recovery from 2.2 to 1.8 s of CPU, on about as many records. Dividing it into turns
  would not make it shorter, and links no longer suffer from it, so it is still one step.
- **Handshakes are most of the return**: 4 ms each for the server with this host's P-384
  ([transport-security.md](transport-security.md)). That is why there are six link processes, where
  two could carry the night.

## A congested link

In a join with one machine limited to 200 Mbit/s, two live workers were lost. To see why, 40
connections of each kind sent heartbeats for 45 s through a router whose queue hundreds of bulk flows
kept full, at that rate. The table counts those that would have been called silent.

| Bulk flows, packet bytes, queue | Plain | Linear retransmission | Three round trips' grace | Both |
|---|---|---|---|---|
| 1,000, 1,500, 1,000 packets | 12 | 5 | 13 | **0** |
| 400, 60,000, 1,000 packets | 37 | 39 | 26 | **7** |
| 400, 60,000, 300 packets | 38 | 40 | 40 | **24** |
| 1,000, 60,000, 1,000 packets, BBR | 39 | 40 | 30 | **33** |

So control links have both. Where the queue is the machine's own `pfifo_fast`, a higher priority took
the longest gap from 3.6 s to 0.5, so they have that too. In the last two rows hardly a small packet
gets through for tens of seconds. Only fewer flows can cure that, or asking a worker's peers whether
they hear it, which is not built.

## A frame for each task

With thousands of workers a frame holds about one task, so a link process woke, on a cold core, for
each. Now it sleeps on the trunk alone until reports are due, and then reads every socket in one pass.
Mail passes through it encoded, and the scheduler sorts and encodes a turn's mail with no Python for
each worker. With 1,000 stand-ins on four cores, those together took link processes from 39 µs a task
to 26 to 29, and the deciding process from 44.5 to 38. They were not timed apart.

A third of what is left is the kernel's `write`, which on loopback includes delivering the packet,
and about a sixth is OpenSSL. A native loop could save at most the other half, in processes that
run beside the scheduler and are not its limit, so it was not built. Only fewer frames would do more.

## The rules in detail

### Helper processes

Past 32 workers, or two on other machines, the scheduler starts helper processes for the further
workers' TLS and heartbeats. There is up to one for each core beyond two: at least one, and at most
six. Each takes 30 to 45 MiB, and needs no setting or port. With 2,000 workers the scheduler uses
about two cores, and more cores shorten the reconnection after a restart.

A scheduler with 4 or more cores keeps one of them busy polling while a client asks for results less
than 4 ms apart. Past 100 workers, concurrent calls of `status`, `scheduler_info()` and
`processing()` share one snapshot. That is never older than the call, but the call may wait for it:
up to a second at 2,000 workers.
