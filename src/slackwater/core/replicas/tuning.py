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
RECEIVERS = 2  # of one result, for each worker on its own machine; and between machines in a tree
MOST_FOLLOWED = 8  # broadcasts that one worker takes part in at once; each has a link of its own
HOP_SECONDS = 0.0004  # that a machine in a chain adds, beyond one piece's time on its link
WATCHED_SECONDS = 0.5  # on one link; a shorter broadcast is over before a laggard could be moved
SENDERS_COMPARED = 8  # of the newest holders, which have had least to send

# --- Policies

MOST_SUGGESTIONS = 2_000  # from one policy in one cycle
MOST_CHANGED = 20_000  # results that are shown as new in one cycle; the latest are kept
SUSPENDED_SECONDS = 5.0  # for which a policy that raised or overran is left out
HOT_RESULTS = 32  # looked at in one cycle
GUARDED_AT_ONCE = 128  # hot or costly results whose copies are counted in one cycle
MOST_NODES = 128  # that give, and that take, in one cycle
COSTLY_SECONDS = 2.0  # to make; a result that took longer may be worth a second copy
FEW_SIBLINGS = 16  # with more, a second copy of each would double a collection
SMALL_HELD_BYTES = 16 * MIB  # of a held result and its siblings, for each to get a second copy
HELD_AT_ONCE = 512  # of those, that are looked at in one cycle
ASSUMED_DISK_RATE = 500e6  # bytes a second, until a worker has measured its own

# --- Users' orders

ORDERED_AT_ONCE = 256  # results that one order works on in one tick
ORDER_SECONDS = 30.0  # without any progress, after which an order is given up
PAUSE_SECONDS = 2.0  # for which a scatter waits for paused workers, whose pauses are mostly brief
