"""The memory manager's tuned numbers. Most bound the time of one turn, at any cluster's size."""

from slackwater.config.limits import MIB

# --- Drops and copies

VOUCH_SECONDS = 1.0  # for an answer, beyond the time to read the bytes
SLOWEST_CHECK = 2 * MIB  # a second; below any working disk, since a timeout only wastes the reading
VOUCHERS_COMPARED = 16  # of a result's holders, who may be every worker
MOST_ASKED = 256  # copies on their way to one worker
DECLINE_SECONDS = 0.5  # a worker that declined is left alone for this long
FAILED_DISK_SECONDS = 60.0  # for which a worker that could not spill is spared second copies
REMEMBERED_DROPS = 256  # for each worker, to notice a copy that goes and comes back

# --- Sources

TREE_BYTES = 2 * MIB  # anything smaller gains nothing from being passed on in pieces
SCHEDULER_MOBBED = 64  # workers that may want a small literal, past which it goes down a tree
MOBBED = 16  # fetches from each holder, past which even a small hot result goes down a tree
RECEIVERS = 2  # of one result, for each worker on its own machine; and between machines in a tree
MOST_FOLLOWED = 8  # broadcasts that one worker takes part in at once; each has a link of its own
HOP_SECONDS = 0.01  # that a busy machine in a chain adds, beyond one piece's time on its link
WATCHED_SECONDS = 0.5  # on one link; a shorter broadcast is over before a laggard could be moved
SENDERS_COMPARED = 8  # of the newest holders, which have had least to send

# --- Policies

MOST_SUGGESTIONS = 2_000  # from one policy in one cycle
MOST_CHANGED = 20_000  # results that are shown as new in one cycle; the latest go first
MOST_AT_STAKE = 4_000  # of those, as each costs `Safeguard` far more than one that it passes over
LEAST_SHARE = (
    0.005  # of both, for a policy that keeps overrunning; it gains as much with each cycle
)
ROUND_SLICE, ROUND_REST_SECONDS = 1_000, 5.0  # of all copies, in one cycle; and between rounds
SUSPENDED_SECONDS = 5.0  # for which a policy that raised or overran is left out
HOT_RESULTS = 32  # looked at in one cycle
GUARDED_AT_ONCE = 512  # results that may want a second copy, looked at in one cycle
MOST_NODES = 128  # that give, and that take, in one cycle
COSTLY_SECONDS = 2.0  # to make; a result that took longer may be worth a second copy
FEW_SIBLINGS = 16  # with more, a second copy of each would double a collection
SMALL_HELD_BYTES = 16 * MIB  # of a held result and its siblings, for each to get a second copy
ASSUMED_DISK_RATE = 500e6  # bytes a second, until a worker has measured its own

# --- Checkpoints. journal/checkpoints.md has the measurements

LEAST_RISK = 0.02  # of a loss, before any is seen; so also the most of a job's time that they take
ONE_LOSS_SECONDS = 2.0  # within which lost workers count as one event
LOSSES_SECONDS = 3600.0  # for which those are remembered
CALM_SECONDS = 30.0  # that are taken to have passed before the first of them
COPY_SECONDS = 0.001  # that a copy takes of two workers and the scheduler, whatever its size
SPILLING_LOAD = 0.8  # of the cluster, past which a checkpoint is taken to be written too
CHECKPOINT_ROOM = 0.5  # of the cluster's memory and disks; short of where any task is held back
# Likewise for blocks' second copies. The blocks that are being read give way to those made from
# them, which cost more to lose. No copy is made within the margin, or it would soon go again.
READ_BLOCKS_ROOM, UNREAD_BLOCKS_ROOM, ROOM_MARGIN = 0.65, 0.72, 0.04
LINGERING_ROOM = 0.78  # for what is kept already, while machines keep being lost
STEPS_BETWEEN_EXCHANGES = 16  # that are followed, to find whether any are made from them
SAMPLED_WORKERS = 8  # in one cycle, until one has something to lose
TIMES_ESTIMATE = 3  # that a checkpoint may turn out to copy, as one worker stood for all
SAMPLED_RESULTS = 24  # of a worker's newest, and as many of the rest
LINEAGE_WIDTH, LINEAGE_VISITED = 48, 4_000  # tasks in a level, and inputs in all: about 3 ms
LEAST_REST, REST_SHARE, MOST_REST = 0.5, 0.1, 10.0  # between estimates; a share of the cut's age
SEARCHED_AT_ONCE = 30_000  # copies, for one checkpoint in one cycle
LEAST_WORKING = 0.01  # of the time, that an exchange is taken to have between losses
SWEPT_AT_ONCE = 4_000  # copies, for blocks that a loss has made worth a second one
COPYING_SECONDS = 0.5  # of a worker's disk or link, for which it is asked for second copies ahead
CHECKPOINT_SECONDS = 120.0  # after which one that is not yet safe is given up
BETWEEN_JOBS_SECONDS = 1.0  # for which they outlast a client's work, as a loop sends more
ONE_STAGE_SECONDS = 2.0  # within which exchanges that end, as the two of a join do, count as one
USELESS_SECONDS = 60.0  # after which those that no sampled lineage has reached are let go

# --- Users' orders

ORDERED_AT_ONCE = 256  # results that one order works on in one tick
ORDER_SECONDS = 30.0  # without any progress, after which an order is given up
PAUSE_SECONDS = 2.0  # for which a scatter waits for paused workers, whose pauses are mostly brief
