# What the scheduler does by the clock

In the lake night on 2,000 workers the scheduler's core was 84 to 98% busy while the fleet read. Earlier benchmarks had hidden why: their
stand-ins report tasks and little else.

`python -m benchmarks.wide_lake` runs that night's script on a real client and scheduler, with stand-ins that say all that real workers were
logged to say. It took 53 s, in which the scheduler read 1.4 million messages in 758,000 frames, for 176,000 runs. Two in three came by the
clock: heartbeats, sightings, timesheets, spills and renewals.
