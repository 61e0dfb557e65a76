# The scheduler's size

## The problem

`core/scheduler` had 9,215 lines in 0.2, and was meant to end below 9,200 once tiles had replaced
some of placement. At `7337861` it has 10,709. **The aim was missed.** Tiles replaced nothing: a graph
of `client.map` calls, large results or an exchange is not tiled, and a cut tile falls back on the
rules for single tasks.

## What the new lines are for

Net lines of the commits that made each part.

| Lines | Part | What needs it |
|---|---|---|
| 418 | Cutting and opening [tiles](tiles.md) | Errors, retries and generations go by the user's task, and a healthy task runs once |
| 321 | [The history of jobs](history.md) | It outlives a crash, and agrees with what clients were told |
| 250 | [Each job's outlook](looking-into-tasks.md), and probes | Time left, stragglers and obstacles in `status`; stacks and logs |
| 241 | [Sick machines](sick-machines.md) | One slow disk or link costs little more than losing that machine |
| 164 | [Locks and queues](locks.md) | No lease or item is lost with a session, or read from an old state folder |
| 114 | [Standbys](standby.md) | Nothing acknowledged is lost if etcd goes back or a disk fills |
| 103 | Recovery | A quick takeover; waiting for an irreplaceable result; cancelling after a restart |
| 100 | Teams, for [exchanges](moving-bytes.md) and [parts](parts.md) | Each byte crosses a link once |
| 74 | [Live objects](live-objects.md) | Locks as resources; tasks that would draw the same numbers fail |
| 57 | [Link processes](link-processes.md) | A busy scheduler loses no worker, and polling is cheap |
| 49 | [Requests that crash](requests-that-crash.md) | One request can't end the scheduler for good |
| 44 | [Tasks of unknown size](full-cluster.md) | A quota holds through restarts |
| 15 | Others | |
| -289 | [One filter, estimate and queue](placement.md#making-each-rule-earn-its-place) | |
| -167 | One place for each shared fact, below | |

## The floor

Of the 10,709 lines, 7,112 are logic, 1,507 are blank, 945 import, 779 explain and 366 hand one part
to another. Without a single import or constructor argument there would still be 9,398. So the aim
needs a fifth of the logic to go, and we found no such amount that no feature or scenario misses.

| Option | Lines | |
|---|---|---|
| Keep each shared fact in one place: the journal's outbox, the disk's error, who is an operator, the loss of a copy, what a client saw finish | -167 | Done |
| Hand twelve parts one object that has all the lower ones | -112, before that object's own file | Tried, and not kept. Every part could then reach every other, and no logic goes |
| Record facts through functions, with no object to hand round | -9 | Tried, and not kept. Every call grew longer |
| Delete the rules that no scenario misses | 0 | See below |
| Move `succession`, `ancestry` and the accounts' reports to other folders | About -500 | Not done: the product would be no smaller |

With 2,000 stand-ins on a busy machine, run side by side, the deciding process took 59.6, 48.3 and
36.9 µs a task after the first option, and 59.3, 50.3 and 35.0 before it.

## Every rule, switched off again

28 rules of placement, reservations and remaking were switched off one at a time, each in the scenarios
that it was made for. 22 made one worse at once. These six did not:

| Rule | Case built for it | With | Without |
|---|---|---|---|
| A result is hot by its count of uses | `streamed`: its users become ready a few at a time | 5.1 s | 9.5 s |
| A task with a resource waits for its inputs' holder | `dear-parts`: copying takes longer than running | 4.8 s, 128 MiB copied | 7.7 s, 1,536 |
| A paced worker waits while earlier work goes on | `distant-scan`; our first switch had left half of the rule on | None spilled | 1,542 MiB |
| Blocks behind a slow link are made again | None: [real machines](sick-machines.md#a-slow-link-in-an-exchange) showed it, and `tests/scenarios/test_sick.py` has it | | |
| A slow worker joins no lane that others would end sooner | None: it bounds one turn's work, which the simulator does not time | | |
| The copy on a slow machine is dropped once it is remade | None: or a policy might drop the new copy, and keep that one | | |

We had guessed that some of these were idle. For the second time, a rule that seemed so only lacked
its scenario. The last two cost 10 lines together, and stay on argument alone.
