# Some users got no slots at all

Status: fixed

- **Found by:** random users in the simulator, against a model that gives out slots a drop at a time
- **Showed as:** A user had none of its due for 30 s or more, in each of these ways.

| Where | Cause | Fix |
|---|---|---|
| Six equal users with short tasks, on two slots | Among those with nothing out, the first in a list always won | The one that has waited longest wins |
| Beside slots that were kept idle for a least | They were shared out too, so a heavy user never reached its due | They are left out |
| Among rivals for GPUs, on a busy cluster | Likewise, as dues knew only of slots | A scarce resource is divided by weight, and bounds the due |
| A user of GPUs beside an equal user without | They were one party, whose slots the other filled | A party's users need the same resources |
| The only GPU's worker had a tenant that was within its due | Their claims were equal | One that is tied to some workers wins |
| Three leasts of one slot, on two slots | A party with tasks at the worker was asked first | Not if another is below its least, or is overdue |
| A user's only task waited for the worker with its input, which another kept | Stealing expected it to run there soon | After 1 s with nothing out, one task goes to a lane |
| Short chains, beside others in their party or when due part of a slot | Each step went ahead | Not beyond its due, while a member starves or the party is in debt |

- **Also:** A chain of 1 s tasks queued anew at each step, and is now a party alone. A task that went ahead
  at a busy worker was hidden from idle ones, which may now steal it.
- **Test:** `tests/scenarios/test_random_shares.py`, and scenarios of `benchmarks.shares` from `short-turns` to `short-chains`
