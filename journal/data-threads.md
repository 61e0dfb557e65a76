# Data links on threads

## The problem

A worker's event loop copied, hashed, encrypted and decrypted every byte that it moved. A relay in a
broadcast needed 2.6 s of that one thread for each GiB.

## The design

A thread has a socket for a *turn* of up to 20 ms, and the loop does all longer waiting. So a slow
peer keeps no thread, and stalls and signs of life work as before. The loop runs the same `Turn` for small sends.

| Relaying 1 GiB under TLS; three processes on four busy cores | Seconds | The relay's loop | All its threads |
|---|---|---|---|
| Before | 2.9 | 2.6 | 2.6 |
| On threads | 2.5 | 0.3 | 3.3 |
| Sealing 64 KiB in one call | 2.3 | 0.3 | 2.8 |

The last was dropped, as a `MemoryBIO` never shrinks, and a worker may have 1,500 links. Sending
alone takes 1.2 s and receiving 1.4, which is the limit with cores to spare. `ssl` takes the GIL back
for each record of 16 KiB. On real machines, threads for small encrypted transfers
[slowed an exchange](fleet-with-cheap-tasks.md#silent-machines), so these too now need 32 MiB.

## A wrong guess

At first every transfer of 192 KiB went to a thread. With all 32 cores taken, each hand-over waits for
one: half of `anomalies` waited 223 slot-seconds for sections against 112 with no threads, and took
29.5 s against 27.1. Plain bytes then went to threads only from 32 MiB, or while the loop was 60% busy.
That second rule lost too, even with cores to spare: 8 workers gathered 8 GiB in 2.4 s with it, twice,
and in 1.7 and 1.8 without. It is gone.

## Touches of an exchanged byte

A holder no longer hashes what it serves. It frames each section with the checksum from the index, and
the reader checks it as it arrives. After a mismatch the reader asks again, and has the holder
check. Large sections are sent from where the disk put them. So a spilled byte that crosses a socket has
five copies and three hashes, for six and four. A worker's own sections go straight to their place.

Sections in memory are still copied to a buffer, since their blocks aren't pinned. That uses `pread`:
reading freed pages through the map would bring them back, outside the ledger. Cutting a block straight
into the arena would save one more copy, and was not built.

## A table of 1 GiB on real machines

Each worker logged when each eighth arrived, and from whom. Two runs each, two workers a machine.
The last columns are plain TCP, with every machine sending to the next.

| Machines | Links a receiver | Job, s | One stream, MiB/s | Four streams |
|---|---|---|---|---|
| 6 | 1 | 11.4, 9.9 | 114 to 185 | 164 to 276 |
| 14 | 4, in stripes of 1 MiB (`6af5f002`) | 23.2, 23.5 | 76 to 236 | 84 to 278 |

On six machines the chain ran at about 130 MiB/s, which is one stream's speed. So we guessed that
stripes would give half as much again. They did not: the first hop still ran at 125 to 140 MiB/s,
and a relay used about twice the CPU time. They were removed. The two rows are of different
hosts, so this shows no gain, and not that there can be none.

The logs showed a larger loss. The hosts of five machines took 17 to 69 core-seconds from each, and
the chain behind them ran at 55 MiB/s. Each slot there held one task, which waited for the table while
the holders had nothing left to do: on six machines for the last 2.8 and 3.9 s. Stealing took only
tasks beyond a worker's slots. Now a task that has waited a second for a hot input goes to an idle
holder, and the copy goes on. A simulated job of 200 short tasks on six machines no longer takes the
link's 7.9 s. On 14 real machines, whose hosts were quieter, the job then took 10.0 and 8.5 s. That
is the job's end: the last machines may still be receiving.
