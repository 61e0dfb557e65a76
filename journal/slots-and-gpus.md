# Several slots for a task, and its own GPUs

## The problem

A task has one thread for BLAS and OpenMP, so a model that took 3.8 s to fit outside the cluster took 10.3 s in it.
Two tasks with `resources={"GPU": 1}` both saw every GPU, and both took the first.

## Design

Both are resources, so queues, shares, `explain` and annotations needed nothing new. Each worker offers `slots`.

| Question | Chosen | Not built |
|---|---|---|
| The name | `resources={"slots": 4}` | `num_cpus=4` would take a keyword from users' functions. `cores` and `CPU` are names that operators already give their own meaning |
| When a wide task starts | In the first free slot. It takes the others as their tasks end | Waiting for all of them leaves cores idle behind a long task, and hangs if that task waits for one further back in the queue |
| What the scheduler knows | The worker has fewer slots meanwhile, as with strays, so queued tasks are stolen | Without that, a short task could wait for hours at a worker that looked idle |
| A wide task that waits for its children | It gives up all its slots, and keeps its other resources | The first version kept them, as for any resource, and a parent and child of four slots each hung |
| Who chooses a GPU | The worker, as the task gets its process | The scheduler would forget its choices at a restart |
| A process that has started CUDA | Slots and GPUs are part of its outfit, so it never serves others. It is never forked | Changing the variable between tasks does nothing |
| Parts of a GPU | They are packed. If none has room, the least full is shared | Waiting could hang a gang that the scheduler has admitted |

Workers that one command starts divide the machine's GPUs, or each would take the first.

## Limits

- It has been tested with no GPU: only the variable is checked.
- An actor keeps its GPUs and threads, but has no resource between its calls, and a call takes one slot. New tasks
  prefer the GPUs with the fewest actors.
- A task that takes a value which can't be pickled runs where that was made, with that process's GPUs. So does every
  task beside a tied plugin. If CUDA has started there, a new choice is not seen.

## Figures

Seconds in a task, on one worker of four slots and four cores of a busy machine. The runs were alternated.

| Work | One slot | Four slots | Outside the cluster |
|---|---|---|---|
| A product of two matrices of 3,000 | 1.15, 1.18, 1.18 | 0.34, 0.39, 0.42 | 0.32 |
| scikit-learn's boosted trees | 2.8, 2.7, 2.6 | 1.4, 1.1, 1.3 | 1.4 |
| The same trees, in an earlier and noisier minute | 5.7, 4.9, 4.4 | 16.3, 3.5, 4.6 | 3.8 |

The last row's cause was not looked for. OpenMP waits for its slowest thread, so it suffers when others have its cores.
