"""The reasons for a stall that a worker gives in `Health.paused`."""

SLOW_DISK = "memory is full, and the disk is slow"
HUNG_DISK = "the spill disk does not answer"
FULL_OF_TASKS = "memory is full, and tasks are using it"  # nothing is wrong, so nobody is warned
UNCLAIMED = (
    "Results that the state folder does not know take up room: start the scheduler on the right "
    "folder, or give them up with `slackwater unclaimed --delete`"
)
