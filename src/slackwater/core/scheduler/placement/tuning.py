"""Placement's tuned numbers. journal/placement.md has the measurements."""

from slackwater.config.limits import KIB

# Workers, lanes or users looked at for one choice, so that its cost doesn't grow with the cluster.
SAMPLE = 16

# --- Hot results

HOT_USES = 48  # above the 32 ways that Dask splits a result, each way taking only a piece
HOT_USES_A_SIBLING = 16  # with fewer, it is one partition of many, which many rounds read in turn
HOT_HOLDERS = 8  # also bounds the holders that are compared for each input of a task

# --- Locality

NEGLIGIBLE_INPUT = 16 * KIB  # copied sooner than a particular worker comes free [prefix-scan]
SAMPLED_INPUTS = 10_000  # of a wider task, which stand for the rest beside its largest
CROSSING_USES = 8  # of each of two blocks; with fewer, staying with one of them saves more
SMALL_PART = 1 / 4  # of an input; a result of no more is a summary, not a successor
FILLING = 0.6  # of a worker's room; a growing chain that moves on here spills nothing

# --- Following

FEW_USERS = 4  # of an input that is not made yet; with more, it is a barrier such as a model

# --- Teams

MOST_BEHIND = (
    4  # tasks that wait for each slot of a member, past which its site takes no further group
)
MEMBERS_COMPARED = 4  # for each task, in rotation, so that the rest are reached in turn

# --- Lanes

LANE_INPUT = 256 * KIB  # a smaller hot input costs any worker about one message to fetch
CROWDED_RUN_SECONDS = 0.5  # of work in one, while clients must settle on workers
MOST_LANES_SEARCHED = 256  # for one whose inputs a worker has, as it takes a run
TASKS_A_ROOT = 16  # assumed of the part of a graph that has not arrived yet
RUN_ROOM = 1 / 4  # of a worker's room, for a run's results that are waiting for their users
LEAST_WAITING = 3  # results that may always wait there, as when their size is not yet known

# --- Windows

WINDOW_SECONDS = 0.06  # of work beyond a task a slot, to cover a round trip to a busy scheduler
# A worker handles quick tasks in batches. So while a client is alone, their window grows to
# these seconds, but to no more of the worker's share of their group: journal/night-by-cause.md.
QUICK_SECONDS, LONG_WINDOW_SECONDS, LONG_WINDOW_SHARE = 0.02, 0.25, 1 / 2
ALONE_SECONDS = 60.0  # since another began a job
# A late scheduler adds this many times its lag. Each frame then carries more, so it catches up.
LAGS_COVERED, MOST_LAG_SECONDS = 6, 1.0
# While tasks take more of the scheduler's time than this, reports may linger for longer and longer.
BUSY_SHARE, LINGER_STEP = 0.5, 0.02  # the latter in seconds a tick, times the excess
LINGER_A_WORKER, LONGEST_LINGER = 4e-4, 0.4  # seconds. A lease is renewed that often anyway
LEAST_LINGER = 0.02  # for which workers' reports do by themselves, if their tasks are short
LINGERING_JOB = 1_000  # active tasks. A smaller one's reports never do
# The least and most tasks that are queued at a worker for each of its slots.
LEAST_QUEUED, MOST_QUEUED = 1 / 3, 127
WINDOW_ROOM = 1 / 6  # of a worker's room, for the results of the tasks that it is sent

# --- Pacing, in shares of a worker's room

PACED_SIZE = 1 / 2048  # smaller results are not paced, which bounds the time of a search
FULL = 0.7
LEAST_FREED = 0.25  # a full worker waits only if this much is about to be freed; else it spills
UNCHECKED = 1 / 16  # may be made before a search that found too little is repeated
LATEST_RESULTS = 64  # that are searched for those, or as many as fill half of the room
TEAM_RESULTS = 512  # likewise for a part's root, where most may be halos and partial sums
# A worker waits for a straggler for as long as spilling its room would take, within these seconds.
LEAST_PATIENCE, MOST_PATIENCE = 0.3, 10.0
# Between a looping client's releases, and how many of those gaps it is then waited for.
MOST_READ_GAP, READER_PATIENCE = 15.0, 4
REVIEW_SECONDS = LEAST_PATIENCE / 4
ASSUMED_DISK_RATE = 250e6  # bytes a second, until a worker has measured its own
SPILL_RATE = 50e6  # results that are made more slowly are spilled at no cost [slow-anomalies]

# --- Shares

# A client may have one urgent task out for each slot beyond its share, within these bounds. A small
# job then goes at once, and holds up others for about one task.
LEAST_BURST, MOST_BURST = 8, 32
BURSTING_JOB = 1_000  # active tasks. Larger ones have none, or with many users all would be urgent
MOST_URGENT_SECONDS = 0.2  # of such work at one worker, as others wait behind it [many-users]
# Workers with up to this share of the slots, and a burst's at most, are kept free for so long after
# a small job has come while so many tasks were out for each slot.
EXPRESS_SHARE, EXPRESS_SECONDS, EXPRESS_LOAD = 1 / 128, 30.0, 0.5
EXPRESS_ROUNDS = 4  # none is, while ready tasks would fill all slots once, or up to so many times

# --- Parties: journal/fair-slots.md

BRIEF_TASK, SHORT_TASK = 0.06, 0.5  # seconds. A user whose tasks are longer is a party alone,
MANY_SLOTS = 16  # unless it is due so many, and they are soon free
SOON_FREE = 2.0  # a slot whose task is no longer already counts as its worker's tenant's
NEARLY_DUE = 7 / 8  # that a party is left with, at least, so that another may have a whole worker
MOST_LEAD_SECONDS = 1.0  # that a party must be owed for its turn; a longer task is paid for later
CROWDED_PRICE = 2.0  # and so many more, while hot inputs don't fit on a worker together
OVERDUE_SECONDS = 4.0  # owed to a party with no slot, whose turn then goes before whole slots
MOST_OWED_SECONDS = 60.0  # to a party, or by it
GRACE_SECONDS = 1.0  # that a lighter party may owe, and still have urgent tasks
CHAIN_STEPS = 4  # still to come after each ready task, for which its worker goes without a queue
KEPT_SECONDS = 10.0  # after a user's last task, for which its least number of slots is kept
OPENED_A_SLOT = 4  # workers that lose their tenants in one cycle, for each slot due to another
NEEDIEST = 4  # parties that are offered every free slot, wherever their tasks wait
CENSUS_SLOTS = 1_500  # that are looked at in one cycle, at 2 to 8 µs each

# --- Stealing

TRIFLING = 100  # a copy that saves so many times its own time can't crowd a link
LEAST_GAIN = 0.002  # seconds; about what the messages of a move cost
SOURCE_MOVE_SECONDS = 5.0  # a two-hop exchange's moved source needs a new link from every team
# A shorter task of a team costs more in new links than its move saves, unless other work is ahead.
LEAST_LEAVING_SECONDS = 2.0
SAME_MACHINE_RATE = 500e6  # bytes a second, at least, between two workers of one machine
LINK_SHARE = 0.5  # of a machine's link for stolen inputs, which leaves the rest for other copies
# These bound the scheduler's time in one round, and between rounds.
THIEVES_AT_ONCE = 256
STOLEN_AT_ONCE = 512  # by one thief
VICTIMS_TRIED = 3  # by one thief, on its machine and then anywhere
SECOND_CHANCE = 0.98  # of a victim's rank, after a thief that lacked its hot input
ROUND_SECONDS_A_WORKER = 1e-4
VAIN_SECONDS = 0.002  # for each SAMPLE of a long window that no thief wanted: 20 times its cost

# --- Slow workers

HOPELESS_SECONDS = 1e6  # stands for "only if no other worker will do"
# Tasks run twice only to avoid a disk that is this many times slower, and that long to read.
SICK_DISK, LEAST_STRANDED_SECONDS = 16, 5.0
MOST_REMADE = 16  # tasks, for one result
QUEUED_SECONDS = 0.5  # that a read which is overdue on such a disk is taken to have yet to wait
# A worker that has finished nothing for so many times its task's longest sibling is stuck on it.
STUCK_TIMES, LEAST_STUCK_SECONDS = 10, 1.0
# Waiting this long for other work, and so many times its own time, costs more than leaving a team.
HELD_UP_SECONDS, HELD_UP_TIMES = 2.0, 4

# --- Turns

WORKERS_AT_ONCE = 512  # filled in one turn of the scheduler
SLOTS_AT_ONCE = 512  # likewise
SENT_AT_ONCE = 4_000  # tasks, past which further workers' windows wait for the next turn
WORKERS_WHEN_BEHIND = 16  # so few that their windows bring fewer reports than were just read
# Once reports linger, windows are long, and a burst of them comes back as a burst of reports. So a
# turn then admits the workers for about so many tasks, or so many while reports wait.
SENT_WHEN_BUSY, SENT_WHEN_BEHIND = 512, 128
