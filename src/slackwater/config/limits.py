"""Fixed sizes and times that several parts of the system must agree on."""

import mmap

KIB = 1 << 10
MIB = 1 << 20
GIB = 1 << 30

PROTOCOL_VERSION = 8
PAGE = mmap.PAGESIZE
MOST_GRACE = 7 * 86_400.0  # seconds for which a client may ask that its work outlast it
HUGE_PAGE = PAGE * (PAGE // 8)  # what one page of page table maps: 2 MiB with 4 KiB pages
LEAST_HUGE = 4 * MIB  # of a result that gets huge pages of its own, and is written through a map
# The arena's address space is sparse, and this many caps wide so that it never fragments.
ARENA_SPAN = 64

INLINE_BYTES = KIB  # a result this small travels inside control messages
SMALL_SAVE_BYTES = 256 * KIB  # a marked result is large past this. A wide Parquet footer has 132 KB
ALWAYS_SHARED = 4 * MIB  # mapping a smaller input for one task costs more than copying it
EMBEDDED_LITERAL_BYTES = 64 * KIB  # a larger literal is uploaded on a data connection
PUT_RUN_BYTES = 2 * MIB  # of literals that one connection may send before reading their answers
MAX_PAYLOAD_BYTES = MIB  # one task's own description; its large arguments are literals
CARD_BYTES, MOST_OFFERS = 16 * KIB, 1_024  # of a worker's board, as in system/native/board
MAX_FRAME_BYTES = 64 * MIB
MAX_BATCH_TASKS = 2_000
MAX_SESSION_TASKS = 20_000_000  # tasks that one client may have at the scheduler at once
MAX_JOB_NAME_CHARS = 200
MAX_FILE_BYTES = 4 * MIB  # of a plugin, or an upload that every worker is sent at once
MAX_PACKAGE_BYTES, MAX_PACKAGE_FILES = 256 * MIB, 100_000
MAX_VARIABLES_BYTES = 32 * KIB  # of one job's
MAX_ITEM_BYTES = 16 * MIB  # of a value in a Variable or a Queue
MAX_SIDECAR_BYTES = 32 * MIB  # of a call or a result, for `run_on_scheduler`
SCRIPT_PLACES = "scripts"  # the resource that a submitted script takes; a worker has one a GiB
SLOTS, GPUS = "slots", "GPU"  # resources that give a task threads, and devices
MIN_MEMORY_LIMIT = 96 * MIB

LEAST_TIMED_BYTES = 256 * KIB  # of a copy or a write; timing a smaller one measures latency
# Of neighbouring tasks that go to one worker. A graph that pairs them copies about one in fifty.
LONGEST_RUN = 48
MOST_CAPS = 32  # that one task may page to disk, unless there is a spill limit
MOST_CRASHES = 2  # after which a task starts again: three runs in all, as in Dask
HEARTBEAT_SECONDS = 0.5
HOLD_SECONDS = 0.4  # past its lease, after which a run is killed: just before a second may start
STALL_SECONDS = 4.0  # a transfer that moves no byte for this long has failed
