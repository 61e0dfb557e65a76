# A request that makes the scheduler raise

The scheduler stops at any exception in its core, since its records may be half changed. But clients
send again what was not acknowledged, so one request that met a fault stopped every restart too.

| Option | Why not |
|---|---|
| Catch the exception and go on | Half of a change might be journalled |
| Tell the client as the scheduler stops, and let it count | A batch that is sent again during recovery is journalled before it is placed. From then on it needs no client |
| Note each request before taking it | A write for each, and it still misses stored jobs |
| **Read the culprit from the traceback, and note it in the state folder** | Chosen. It costs nothing until then |

The culprit is the request that was being taken, or else the job of the innermost task in the
traceback. It is refused if it is the culprit again within 60 s of a start. Without that limit, a rare
fault that met the night's job twice would fail a job that restarts were getting through.

With faults planted in a real scheduler, one in intake and one in placement, each stopped it twice.
The caller then got an error, and the next task ran.

Not covered: an exception with neither a request nor a task in its traceback. Each standby keeps its
own notes, so with standbys a culprit can stop each scheduler twice.
