/* The scheduler's containers, and the decoder that fills them. Nothing here makes a choice.
 *
 * core/state declares each class and function, and says what it does. Errors and references follow
 * CPython's rules: NULL or -1 comes with an exception, and what is returned to Python is new.
 */
#include <stdbool.h>

#include "python.h"

typedef int64_t i64;

#define MIN(a, b) ({ __auto_type a_ = (a); __auto_type b_ = (b); a_ < b_ ? a_ : b_; })
#define MAX(a, b) ({ __auto_type c_ = (a); __auto_type d_ = (b); c_ > d_ ? c_ : d_; })

static inline Any new_reference(Any object) { return Py_IncRef(object), object; }
static inline Any new_bool(bool value) { return new_reference(value ? True : False); }

/* Either may be NULL. */
static inline void store(Any *place, Any value) {
    Any former = *place;
    *place = new_reference(value);
    Py_DecRef(former);
}

/* A variable whose reference, if any, is given up at the end of its block. */
static inline void give_up(Any *variable) { Py_DecRef(*variable); }
#define OWNED __attribute__((cleanup(give_up))) Any

typedef struct { char *bytes; ssize_t size; } Text;

static inline Text text_of(Any bytes) { return (Text){PyBytes_AsString(bytes), ((SizedObject *)bytes)->size}; }

/* Fields that few records have are in an array of their own, made when one is first set. */
enum { EXCHANGE, FAILURE, LONG_PAYLOAD, WIDE_DEPS, RARE_FIELDS }; /* of a task */
enum { WATCHERS, CANCELLED, ASKED };                                         /* of a result */
#define RARE(record, field) ((record)->rare ? (record)->rare[field] : NULL)

/* Some tasks in little memory: NULL, one task, a tuple of a few, or a list. */
typedef Any Tasks;

/* core/state/records.py explains the fields. */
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

/* module.c. Each `define` adds to the dict that Python is given. */
Any define_type(Any table, TypeSpec *spec);
int define_functions(Any table, MethodDef *functions);
void free_object(Any object);
i64 key_of(Any object);
Any missing(Any key), refuse_new(Any type, Any args, Any named), wrong_type(const char *expected); /* all fail */

/* arenas.c, specs.c and queues.c */
int define_arenas(Any table), define_specs(Any table), define_queue(Any table);

/* bykey.c */
extern Any by_key_type;
int define_by_key(Any table);
bool by_key_has(Any map, i64 key);

/* keymap.c */
extern Any index_type;
int define_index(Any table), index_put(Any index, i64 key, Any value);
Any index_get(Any index, i64 key); /* borrowed, or NULL with no error */

/* records.c */
extern Any task_type, result_type;
int define_records(Any table), add_task(Tasks *tasks, Task *task);
Task *new_task(i64 key, Text name, Any group, Any batch, Any deps, Text payload, Any pattern, Any options);

/* payloads.c */
enum { LONGEST_PATTERN = 4095 }; /* and the longest payload that has one */
ssize_t abridge(Text payload, Text pattern, char *out, ssize_t room); /* -1 if it does not fit */
ssize_t restore(Text abridged, Text pattern, char *out);
