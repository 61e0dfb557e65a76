# A world outside for the simulator

## The problem

Simulated tasks wrote nothing, and `ResultDiverged` was excused after any unseeded task. With the
checks of reruns, debts, trials and absences all switched off, 500 of 500 seeds passed. So the
simulator could not guide a rewrite of those rules, nor guard it afterwards.

## Choices

| Question | Options | Chosen, and why |
|---|---|---|
| What is checked | That no task with an effect starts twice; or what is left in the world | The world. A large result must sometimes be made again, and a check of starts would have copied the scheduler's own exceptions. Starts are checked only in weather that loses nothing |
| Which jobs | Deeds in the random graphs; or a few shapes of pipeline | Pipelines. A random graph has no one right content for a folder. Random graphs get only the marks, from seed 2,000,000, to look for hangs and leaks |
| Which faults | The usual mix; or one kind of weather a seed | Six weathers. "No run is held" and "nothing runs twice" can be said only when their fault comes alone |
| When `ResultDiverged` is fair | The scheduler's list of absences; or the workers' real bytes | The bytes. Some ancestor must really have differed, and no living worker may have an announced, whole copy of anything on the way to it. If that ancestor wrote, no original counts |
| Rule 7 | A roll call in the timed simulator; or a model with no clock | No clock. The fault needs about six events in order: 20 of 2,000 stories of 150 steps reach it, at 4 ms each |

Some effects are marked as unseen, since the gate misses databases and static programs. That found
the worst fault of the new rules.

## With the rules of 0.4

181 of 500 seeds failed: 35 under rule 1, 41 under rule 2, 30 under rule 3 and 4 more with a cut
download, 14 under rule 4, 28 under rule 5 and 29 under rule 6. The 14 were runs that were unwound
into their `with` blocks. No message can ask for that any more, so that part of the model is gone.

## With each new rule switched off

| Switched off | First seed that shows it |
|---|---|
| Keeping small results | 29 |
| Refusing to undo a held result; its second copy | 7; 15 |
| Renewing leases among peers; telling them before a worker is given up; killing a held run | 2; 7; 71 |
| Killing a superseded run, in the scheduler or in the worker and the gate | 88 |
| `once` | 1 |
| Waiting for a replacement | 3 |
| Waiting for an operator | Story 60 |
| Waiting for absent holders | 7 |

Random weather was a wrong guess for the narrow rules. With the wait for a second run off, or the
redoing of what follows a lost finish, 500 seeds passed, even with faults aimed at the start of a
deed. Five of those rules now have a short story each, which is run with and without the rule.

## What it found in the new rules

| Seeds | Fault |
|---|---|
| 2% of all | `retry` ran a kept clearing again if the writes after it had gone unseen |
| 4 of 600 | `retry` redid finished results that a user held, so `wait` returned while their files were cut |
| 91 | `once` alone did not count as a mark |
| 179 | The fence on a second run was set only in the real driver |
| 1,091 | Writers that came out differently were refused, but a result made from their first runs was still handed over |
| 4,132 and 4,276 | A task that was sent just before the scheduler's crash ran twice at once, its first run under a truce. In one, the client sent its batch again only after the recovery. In the other, the worker had a lease before the roster named it. A first lease now waits for that write |
| 5,549 | A clearing that was queued on a frozen worker ran after its job had ended. That worker had had no lease, so it was not journalled as given up, and a restarted scheduler trusted it |
| 10,799 | After a restart, a worker's list of its latest results finished a task whose second run was half way through its file |
| 15,343 | A second clearing was not fenced, as its writers had been taken back from a cut-off worker, where they finished |
| 24,322 | A writer's second run was sent before the journal said so. Its worker died with the scheduler, and the original returned beside a cut file |
| 25,045 | As 1,091, with a result whose holder was still connected |
| 27,196 and 27,250 | [A cleared writer counted as finished after two crashes](bugs/cleared-writer-returns-after-two-crashes.md) |
| 3% with standbys | The facts of a batch that died in the same write were left out, so a standby's sessions held forgotten results |

The roll calls found nothing but a limit: a leader whose own folder and etcd both go back to backups.

## On real processes

The harness's trace is a file that every task appends to, so the gate would have marked them all as
writers. It is now written through libc's own functions, past the gate.
