# A fleet that loses a fifth of its machines and its leader at once

**The question.** One machine can't hold 1,000 real workers with their data, and its lost nodes close their
connections. When a fifth of the machines fall silent at the night's peak, and the leader loses power, does
the night end within 1.35 times its clean time, with no healthy worker given up? How long does no task finish,
and what do small jobs see meanwhile? That takes 15 machines of workers, two schedulers and a client.
And are `join` and `anomalies` faster than in version 0.4 over real links?

## A first answer

These ran some hours before the release's last change, on 15 virtual machines of 8 cores, with 1,008 workers of 256 MiB
and tasks of 50 ms. Both answers were right, and no node passed 245 MiB.

| | Seconds | Longest gap | Small jobs' median and p99 |
|---|---|---|---|
| No fault, and no small jobs | 173.9 | | |
| 204 workers and the leader cut off after 1.5 million tasks | 233.4, or 1.34 times | 18.4 | 0.49, 17.6 |

All 804 other workers stayed, and 234,472 tasks ran again. With a fifth fewer workers for the second half and those
tasks, even an instant takeover would cost 1.2 times. The standby led 6.5 s after the cut, as etcd had lost a member
too. Then about 2 s went on finding it and starting link processes, 4 on handshakes and inventories, 3 on waiting for
the workers that never came, and 3 on five passes over the tasks. A shorter wait would save about a second, and risks
giving up healthy workers. Serving small jobs meanwhile would need a second kind of recovery. We did neither.

## Exchanges over real links

In turn on 14 of those machines, with 28 workers of 4 slots. Two hosts took 30 to 50% of their machines' time, and an
exchange goes at the pace of its slowest machine. Every answer was right, and no node passed its cap.

| Seconds | 05d18f14 | 0.4 | 05d18f14 |
|---|---|---|---|
| `join` | 44.3 | 62.1 | 49.7 |
| `anomalies` | 63.7 | 105.1 | 62.6 |
| `sessions` | 52.1 | 32.3 | 34.1 |

So `sessions` was still no faster than in 0.4. With those two machines swapped for others, a third host turned noisy:
0.4 took 45.1 and 34.2 s, the code before sections were packed 41.4 and 37.7, and 05d18f14 took 42.8 and 38.9.
[Sections between machines](packed-sections.md) has the trials that followed, and the two causes that they found.

## The released code

**The question.** Do those answers hold for the code as released, on 2,000 workers too, and what do two silent machines
cost `sessions`?

**The answer.** [Real machines](../docs/real-machines.md) has every run. The fault cost 1.33 times the clean run, and
no healthy worker was given up. It was not repeated on 2,000 workers.

- **2,016 workers** took 201.5 s, where an earlier run with no standby and no small jobs took 186.8. We don't know how
  much of that is theirs. At least one worker stalled past its lease, and one machine wrote half as much as the rest.
- **Two silent machines** cost `sessions` 1.7 times its better clean run; the goal was 1.4. Each is noticed only after 4 s,
  in which outputs that need its blocks wait, and those 8 s are 0.25 by themselves. A seventh of the machines is then
  missing while their blocks are made again. That is arithmetic: the run was not traced.
- **One node read 2,052 MiB** under a cap of 2,048, when the other machines' highest were 1,926 to 1,949. That sampler adds up
  processes one after another, so it [can count a moving result twice](bugs/audit-counts-a-starting-program-twice.md).
  We did not establish that it did here.
