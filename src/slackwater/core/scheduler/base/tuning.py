"""The tuned numbers of running tasks and keeping results. Placement has its own."""

from slackwater.config.limits import KIB, MIB, STALL_SECONDS

# --- Workers that fail

RETURN_SECONDS = 30.0  # for a worker to be started again, after a restart or if it was the largest
SILENT_SECONDS = 600.0  # for which a silent worker with no results may be back to take some
LEASE_SHARE = 7 / 8  # of the time for which a lease is honoured, that its worker may use
LONGEST_LEASE_SECONDS = 20.0  # for a slow link; as long as its silence may be excused
LINGERING_SECONDS = 0.5  # after which a run that its task has left counts as taking a slot
SHUN_SECONDS = 30.0  # twice as long each time, so that a job finishes whatever its length
MOST_DOUBLINGS = 12  # of that, which is then over a day
FAILED_RELAY_SECONDS = 3 * STALL_SECONDS  # three tries, so that one bad one condemns no worker
REMEMBERED_PROCESSES = 10_000  # several times the largest cluster
WIDE_TASK = 500  # inputs. One with more rests when it loses one, rather than start after each
REST_SECONDS_AN_INPUT = 1e-4

# --- The state folder

# For which a client waits for the state folder to have room, or to work again, before it is told.
# Long enough for a job's earlier tasks to make room, and for a passing fault to cost only time.
PATIENCE_SECONDS = 10.0

# --- After a restart

RESEND_SECONDS = 0.1  # after a client is welcomed, for what it sends again to arrive
CLIENT_WAIT_SECONDS = 1.0  # clients retry at least this often, so one that is later may be gone
LAST_WORKERS_SECONDS = 1.5  # at least, for the next worker to be back once most are
OWN_STALL_SECONDS = 0.5  # between two ticks; the wait for clients then starts again
MOST_OWN_STALLS = 8  # that start it again, so that recovery ends on an overloaded machine too

# --- Room for results, in shares of the cluster's memory and disks

NEARLY_FULL = 0.9  # short of this, a full worker pauses and the others take its work
CROWDED = 0.6  # short of this, tasks in flight can't take a user past the default quota
SMALL_USER = 0.05  # fits between the thresholds for spilling and pausing, so is never held back
TIMES_FREE = 4  # one user stops at 80% of a shared space, and the next at 80% of the rest
IDLE_SHARE = 1 / 3  # of `full_timeout` with no work, so that room is lent before a job fails
# Users' bytes are counted at most once in this time for each record read: 2% of the time.
SURVEY_SECONDS_A_RECORD = 5e-5
SURVEYED_A_SLOT = 4  # tasks, in the windows of large results
MOST_REFUSERS = 64  # workers that must lack room for a task before the rest are assumed to
RELIEF_SECONDS = 2.0  # after one job has failed, for the room that it frees to reach the others
MOST_SETBACKS, STANDSTILL_SECONDS = 20, 600.0  # a job must pass both: see `Setbacks`

# --- Keeping results, so that their tasks don't run again

ALWAYS_KEPT_BYTES = 128  # None, a number or a path: less than its task's own row
MOST_KEPT_BYTES = 256 * MIB  # of one user's small results
# With more tasks than this on record, a kept result that nothing needs is left in the journal.
SHELVING_TASKS, LEAST_SHELVED_BYTES = 250_000, 128
LEAST_FILE_BYTES = 4 * KIB  # that a saved one counts for, since its file takes a block
RETRY_INPUTS_SHARE = 1 / 32  # of the workers' room, for the shared inputs of failed tasks

# --- Saving a result in place of its lineage

LEAST_LINEAGE = 8 * MIB  # a smaller one is not worth a file and its syncs
TIMES_RESULT = 2  # that a lineage must cost, so that saving at least halves what is stored
# A loop is also cut once it has so many rounds, and so many tasks for each LOOP_BYTES of results.
LONG_LINEAGE, LEAST_ROUNDS, LOOP_BYTES = 20_000, 32, 1_024 * MIB
TASK_BYTES = 100  # of a task in the state folder, beside its payload
SAVING_BYTES = 8 * MIB  # of the scheduler's memory, for small results on their way, and for large
SAVE_BUFFER_BYTES = MIB  # the most that one of them takes, as a larger one is streamed
MOST_STREAMS = 4  # which leaves the others half of the driver's connections
LEAST_SAVE_BYTES = 32 * KIB  # that one counts for, which bounds a request to a holder
SURVEY_REST_A_TASK = 2e-4  # seconds, for each that a survey visited: about 1% of the time
SURVEY_REST_SECONDS = 0.05  # at least, between two surveys of one session
SECOND_TRY_SECONDS = 0.5  # after a save failed, by when a holder that has died is known to have
FAILED_SAVE_SECONDS = 5.0  # before the next try, which a full disk would fail too

# --- Resources and gangs

RESERVED_A_SLOT = 2  # one running, and one whose inputs are being fetched
WORKERS_COMPARED = 16  # for each task, beside those that hold its inputs
GANG_SECONDS = 60.0  # for the next rank to be submitted, or for workers to join
