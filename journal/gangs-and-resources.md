# Tasks that need more than a slot

Distributed training needs ranks that start together, results such as sockets that can't leave
their process, and named resources. Placement is tuned for millions of tasks that any worker can
run, and queues, steals and retries them freely. Each of those is wrong here.

## A state of their own

| Option | Cost |
|---|---|
| Workers count resources, and hand back what doesn't fit | No worker can know when a whole gang fits |
| Teach backlogs, lanes and stealing about each need | A check on every task, in every one of them |
| Such tasks wait in a state of their own, and go straight into a window | Chosen. Ordinary tasks pay one test. A resource is idle for a round trip between two tasks |

None of the others was built. Workers count nothing: they are sent only what fits together.

## Gangs store nothing

A gang is judged from its ranks' states on each tick. If any has run while another waits to, the gang
is broken and all fail. That holds after a restart too, with no new row in the journal. Only if the
scheduler and every rank's worker die together does a gang run again, and then whole.

Two gangs never share a worker. Otherwise each could get one of two slots, and wait for the other's.

A task that waits for its children leaves its worker's window. Raising that worker's count of slots
would have been shorter, but shares, windows and `status` all read that count.

## What the simulator found

Random jobs were given gangs, resources and retries.

| Seeds | Hang or fault |
|---|---|
| 4 of 200 | A gang was dropped while its ranks were needed but not yet activated |
| 1 of 1,000 | The only worker with a resource stayed out of room, and nothing timed that out |
| About 1 in 1,000 | A task that didn't fit was steered to a larger worker that lacked its resource, for ever |
| 1 of 5,000 | The only worker with a resource was shunned, for twice as long each time |
| 1 of 1,000 | A failure for want of memory erased the task's `workers`, so `retry` ran it elsewhere |

The middle three are one mistake: code that asked "which workers could run this?" knew only of
named workers.
