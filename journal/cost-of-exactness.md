# What the fixes of silent losses cost the main job

The fixes put work on the main job's path: a write asks for earlier writers, reads carry versions,
steps are checked against the table of exact operations, the gate counts its interruptions, and
tasks' sockets and modules are watched. The question was whether the night got slower.

Each build ran in turn with `5f49bce7`, on 16 cores of a machine that ran nothing else, though its host
had other tenants. The lake night has 128 Parquet files on a real S3 server, and four workers of four
slots. Every row was right, and no node passed its cap.

| Seconds, for each run | `5f49bce7` | With the fixes |
|---|---|---|
| The lake night, at `f43af7d2` | 17.3, 17.6, 19.8 | 17.4, 19.1, 18.4 |
| The same at `00d641be`, on a busier host | 23.2, 20.6, 28.5 | 22.4, 24.5, 20.5 |
| The same at `bad09a00` | 19.4, 19.1, 20.1, 18.1 | 18.3, 17.2, 18.4, 18.8 |
| 49,000 small tasks on 16 workers, at `00d641be` | 14.7, 5.2, 7.3 | 5.9, 4.7, 7.8 |

Each median is inside the release's range, so no cost is shown. These runs could not show one of 5%.

The real costs are off that path, and are in each fix's entry. The largest is that
[a cached task which reads a file of its own takes a new process](a-process-remembers.md).
