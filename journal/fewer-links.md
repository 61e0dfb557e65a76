# Fewer links, and fewer crossings

## The problem

On [2,000 workers](where-the-time-goes.md) the group-by took 25 to 35 s with idle cores. Each output opened 64 links, six at a time,
and then eight tasks each opened 450 more for inputs of 3 KB. A handshake costs 8 ms of CPU there, and a new link takes five round trips.
On 160 workers, a night of two shuffles exchanged 218 GiB for 60 GiB of rows, and its slots waited 45% of their time for copies.

## Tiny fetches go by post

A worker that has tiny results to fetch from more peers than it keeps links to asks for them on its link to the scheduler.
The scheduler passes the request to the holder and the answer back, and keeps nothing. So does an output with tiny parts on over 128 holders.
The reader checks each checksum. After a refusal, wrong bytes or a second's silence it opens a link, as before.

| Bound | Why |
|---|---|
| 32 KiB in an answer, and 512 KiB on their way to one reader | Orders and leases share its link |
| 1 MiB a second from one holder | So do its heartbeats |
| 64 MiB a second in all, with each request counted as 4 KiB more | At most 16,000 requests a second. A fetch already cost the scheduler three messages, and now costs up to five |

With 48 real workers on 16 addresses under TLS, a task with 96 inputs of 3 KB took 0.04 to 0.11 s. It opened 2 links, to its own machine's workers, where it needed 47.

| Not chosen | Why |
|---|---|
| Larger results inside reports and orders | The scheduler would hold the bytes, and store them, for any result that might one day be one of many inputs |
| One link to each machine | An output's 64 holders are on 64 machines already. The eight tasks would still open up to 250 |
| A few holders fetch for the reader | As many handshakes, and the slowest of thousands still sets the time |
| Resuming TLS sessions | It needs an earlier link between the same two workers, and OpenSSL repeats the key exchange, which is the cost |
| Summing on each machine first | It changes the order of additions |

## A gather opens its links before their turns

A request held one of six turns for each slot from its first packet, so 64 new links took eleven rounds of five round trips.
Now a turn is taken only to ask. Eight links open at once, and one more for each that opens promptly, up to 64: four rounds.
All 64 at once would have 2,000 readers of the same holders queue 7 s of handshakes at each.
Turns are counted in bytes: six requests of a MiB, or 22 of the group-by's 275 KB.

That group-by was taken to move few bytes. It does not: each file's totals have 198,000 rows, or 2.4 MB. A machine receives 0.45 GB of them,
which takes its link 2 s.

## Links are opened ahead

We reckoned that its handshakes cost a worker 0.5 s, too little to move. On 2,000 workers the outputs then took 9.7 s, and hardly any began to run in the first 3.
Workers used 1.4 s of CPU each meanwhile, and were mostly idle after 2.5 s. Our reading is that every output waited for the slowest of its 64 holders, since
some machines had lost half their cores to their hosts. The rest was round trips to a saturated scheduler. The eight tasks after them waited 0.75 s each, where they had waited 3 to 14.

So a worker that is given a regrouping is now told whom it will probably read from, and opens those links one at a time. Its place in the layout says which team that is.
A wrong forecast, as after workers have joined or left, costs up to 128 handshakes for nothing. A link is kept for 60 s in place of 30.

In the next run, on 1,984 workers, the outputs took **5.0 s**, and the eight tasks 1.4 more. Its scheduler was quicker too, and workers had longer queues, so this change's own share is not known.
The goal of 3 s for both is missed. Slots still wait 14 times as long for the outputs' copies as they run. Sending a directory along with its task would save one round trip to the scheduler, and was not built.

## Fewer regroupings for a wide group-by

There was one for every two sources, each with seven or so messages, and most fall due as the reading ends. A group-by has an output for every eight sources,
so its blocks may be larger without being the largest thing that a task holds. These are single runs of `benchmarks.wide_lake`, on a busy machine, up to the fit.

| Sources' worth in a block | Regroupings | Scheduler's CPU, s | Seconds |
|---|---|---|---|
| 2, as before | 25,792 | 21.7, 23.2 | 35.3, 36.1 |
| **4** | 13,888 | 17.9 | 33.7 |
| 8 | 7,936 | 17.3 | 33.6 |

The cost is that a regrouping takes twice the memory, which matters if nearly every row is its own group. So it applies only from 16,000 sources.

## Neighbouring outputs are read at one site

The 218 GiB are two shuffles of two hops. A first hop should stay inside a machine, and the first shuffle's did. But its outputs were dealt to teams in turn,
and a team read on two or three machines. So every group of the second shuffle's sources lay on eight machines, and its first hop took 18 s, for 2.4 s of work.

Now each site reads a run of neighbouring outputs, each on its member of that output's team. A reader needs as few links as before.

| Simulated: 57 GB twice, 160 workers on 20 machines with links of 240 MB/s | Seconds | GB between machines |
|---|---|---|
| Before. Real machines took 63 to 68 s | 61.1 | 159 |
| Now | 40.0 | 109 |
| Three machines' links are a third slower, before | 67.1 | 159 |
| The same, now | 51.6 | 110 |

On 20 real machines the night took **49.1 s** in one run, which also had the next section's change. Four runs before took 57.8 to 68.0. Slots waited 30% of their time for copies.
The goal of 40 s is missed:

| Seconds | What stands in the way |
|---|---|
| 16 | Reading and cutting, on full cores, after 4 s of planning and the small side |
| 11 and 10 | The two crossings, at about 250 MB/s a machine, which is all that these links have carried. They could overlap the rest only if bytes were pushed to their readers |
| 11 | The second shuffle's first hop. It ended within 6 s on 17 machines, and the other three waited more for their disks |

Three copies of the rows are kept in turn, in room for two thirds of one, so the 169 GiB that are spilled can fall by little: the simulator spills as much, of which 20 GB are first hops'.

Dealing runs of one group's length to the sites in turn would spread a costly range of outputs better. But by arithmetic some workers would get up to a third more
than others, since a run is no multiple of the teams. That is also why a shuffle with few outputs, and several teams on a worker, is read as before.

## A slow reader's outputs were not stolen

In the real run, six machines ended the first shuffle 3 s after the others. A thief [looks past](packed-sections.md) a later job's tasks to those that gather,
but did not if these were a team's. With three machines that receive a third slower, the simulated first shuffle now ends at 26 s, for 29.

## A machine that can't be reached

A reader waited 8 s for each holder that it could not reach, six at a time, and forgot that after 30 s. Now those waits overlap, since they hold no turn.
A request on an old link gives its turn up once no link has brought anything for 1.5 s. The detour is kept for the whole machine, until a link to it opens in the background.
Ten machines rechunked in 26 s with one of them cut from most others, against 115 s before, and 11 s with it lost.

A test opens a link and sends nothing, so a path that loses only large packets passes it. Such a machine costs its readers 8 s after each test, at last every 16 s or so.
