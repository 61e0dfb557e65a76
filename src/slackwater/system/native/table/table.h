/* The scheduler's table of tasks, and the steps that every task takes through it.
 *
 * These files have the bodies of the `@native` functions in core/, whose declarations
 * say what they do. Whatever is rare, or a choice, is handed back to Python there.
 */
#include "bridge.h"

/* As in core/state/records.py, which also explains the fields. */
enum { IDLE, WAITING, MISSING, HELD_BACK, RESERVING, QUEUED, RUNNING, DONE, FAILED, FORGOTTEN };

/* Fields that few records have are in an array of their own, made when one is first set. */
enum { EXCHANGE, FAILURE, OWN_FILES, LONG_PAYLOAD, WIDE_DEPS, RARE_FIELDS }; /* of a task */
enum { WATCHERS, CANCELLED, ASKED };                                         /* of a result */

/* Some tasks in little memory: NULL, one task, a tuple of a few, or a list. */
typedef Any Tasks;

typedef struct Result {
    Object head;
    i64 key, size, checksum;
    struct Task *task;
    int32_t refs, holds;
    bool literal, ready, kept, hot, watched, awaits_save, stays;
    Any holders; /* NULL, the only worker, or a dict of them with their copies' numbers */
    i64 copy;    /* that only worker's */
    i64 delivered;
    Any data, *rare;
    Tasks dependents, waiters;
    int32_t uses, children, mentions, reads;
} Result;

/* It lies just after its first result, which refers to it, and so is freed before it. */
typedef struct Task {
    Object head;
    i64 key;
    Result *result;
    Any group, batch, options, worker, sent_to, *rare;
    Any pattern; /* that its payload is abridged against, or NULL */
    int32_t steps, unchecked;
    int32_t degree, first_degree; /* how many deps it has, and had at first */
    int32_t name_bytes;
    uint16_t payload_bytes;
    uint8_t state;
    bool made : 1, has_effect : 1, is_built_on : 1;
    Result *deps[]; /* and then its name, and its payload unless that is long */
} Task;

#define RARE(record, field) ((record)->rare ? (record)->rare[field] : NULL)
#define EACH_DEP(dep, task)                            \
    for (int at_ = 0, once_ = 1; once_; once_ = 0)     \
        for (Result *dep; at_ < (task)->degree && (dep = (task)->deps[at_]); at_++)

static inline bool is_active(Task *task) { return IDLE < task->state && task->state < DONE; }
static inline Any job_of(Task *task) { return GET(task->group, job); }
static inline bool has_team(Task *task) { return task->options != None && GET(task->options, team) != None; }

/* The modules that the table takes numbers, classes and functions FROM. */
#define ATTEMPTS "core.state.attempts"
#define CHORES "core.scheduler.chores"
#define MESSAGES "protocol.workers"
#define PLACING "core.scheduler.placement.tuning"
#define RECORDS "core.state.records"
#define TUNING "core.scheduler.tuning"

typedef struct { char *bytes; ssize_t size; } Text;

static inline Any bytes_of(Text text) { return own(PyBytes_FromStringAndSize(text.bytes, text.size)); }

enum { AHEAD = 16, LINE = 64 };

/* Into the cache. */
static inline void fetch(const void *record, int lines) {
    while (record && lines--) __builtin_prefetch((void *)((uintptr_t)record + lines * LINE));
}

/* bridge.c */
Any define_type(Any types, TypeSpec *spec);
void free_object(Any object);
i64 key_of(Any object);
Any missing(Any key), refuse_new(Any type, Any args, Any named); /* each returns an error */

/* bykey.c */
void define_by_key(Any types), enlist(Any map, i64 key, Any value);
Any listed(Any map, i64 key), delist(Any map, i64 key), next_listed(Any map, ssize_t *at); /* or NULL */
ssize_t count_listed(Any map);
void fetch_place(Any map, i64 key); /* into the cache */

/* records.c */
void define_records(Any types);
Task *as_task(Any object);
Result *as_result(Any object);
Task *new_task(i64 key, Text name, Any group, Any batch, Any deps, Text payload, Any pattern, Any options);
void set_rare(Any **rare, int field, Any value);
void clear_deps(Task *task), empty_task(Task *task);
ssize_t count_results(Task *task), count_tasks(Tasks tasks);
Result *result_at(Task *task, ssize_t at);
Task *task_at(Tasks tasks, ssize_t at);
void add_task(Tasks *tasks, Task *task);
Any take_crowd(Tasks *tasks); /* as a list, if they are too many for one turn; or else NULL */
bool is_needed(Task *task);

/* payloads.c */
enum { LONGEST_PATTERN = 4095 }; /* and the longest payload that has one */
Text text_of(Any bytes);
Text payload_of(Task *task, char space[LONGEST_PATTERN]);
ssize_t abridge(Text payload, Text pattern, char *out, ssize_t room); /* -1 if it does not fit */
ssize_t restore(Text abridged, Text pattern, char *out);

/* keymap.c */
void define_index(Any types);
Any index_get(Any index, i64 key); /* or NULL */
void index_put(Any index, i64 key, Any value), index_remove(Any index, i64 key);

/* cluster.c */
Result *result_with(Any cluster, i64 key); /* or NULL */
Result *find_result(Any cluster, Any key); /* or NULL */
Any only_holder(Result *result);          /* or NULL */
void record_copy(Any cluster, Result *result, Any worker, Any copy);
void strike_all(Any cluster, Result *result), remove_task(Any cluster, Task *task);
void tell(Any cluster, Any worker, Any message);

/* facts.c */
enum { CHECKSUM = 0, RELEASED = 3, DELIVERED = 5, KEPT = 22 }; /* as in Fact, and in state folders */
void note_number(Any history, Result *result, int fact, i64 value);
bool is_worth_shelving(Any cluster, Result *result);
void record_checksum(Any cluster, Result *result, i64 checksum);
void record_kept(Any cluster, Result *result, Any data), deliver(Any cluster, Result *result);

/* learning.c */
void learn_from(Any cluster, Task *task, Any worker, Any done);
bool lags(Any speeds, Any worker);

/* transitions.c */
void begin_waiting(Any states, Task *task, Any idle_inputs), queue_task(Any states, Task *task);
void begin_run(Any states, Task *task, Any number, Any stage), finish(Any states, Task *task);
void release(Any states, Task *task), end_forgotten(Any states, Task *task);

/* lifecycle.c */
typedef struct { Any queue; i64 tasks_left, inputs_left; } Slice;
Slice slice_of(Any queue);
Task *next_in(Slice *slice); /* or NULL */

/* runs.c */
Any make_run(Task *task, i64 number, bool urgent, Any cluster, bool whole, Any overflows); /* or None */

/* outcomes.c */
bool is_writer(Task *task);

/* following.c */
i64 last_use(Result *result);
Task *follower(Task *task); /* or NULL */

/* queues.c */
void define_queue(Any types);
Any new_queue(Any worker);
i64 priority_of(Task *task);
void push(Any queue, Task *task, bool hurried), drop_first(Any queue);
Task *first_in(Any queue); /* or NULL */
bool is_first_hurried(Any queue);

/* routing.c */
Any share_of(Any placement, Task *task), backlog_of(Any backlogs, Any worker);
void add_to_backlog(Any backlogs, Task *task, Any share, Any worker, bool hurried);

/* shares.c */
bool is_owed_a_turn(Any shares, Any share, Task *task);
Any next_share(Any placement, Any backlog, bool from_lanes); /* or None */
bool has_others_than(Any lanes, Any share);
void count_out(Any shares, Any share, int change);

/* windows.c */
void leave_window(Any placement, Task *task);
