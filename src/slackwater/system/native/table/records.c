/* Task and Result. Python reads their fields as attributes, and the collector never sees them. */
#include <string.h>

#include "table.h"

enum { SHORT_PAYLOAD = 320, FEW = 6 };
static Any task_type, result_type, no_bytes, zero;
static Result *no_result; /* of every forgotten task, so that it and its own can both be freed */

Task *as_task(Any object) {
    if (type_of(object) != task_type) throw(PyExc_TypeError, "not a task");
    return object;
}

Result *as_result(Any object) {
    if (type_of(object) != result_type) throw(PyExc_TypeError, "not a result");
    return object;
}

static char *name_of(Task *task) { return (char *)(task->deps + task->first_degree); }

Text text_of(Any bytes) {
    Text text;
    return checked(PyBytes_AsStringAndSize(bytes, &text.bytes, &text.size)), text;
}

/* --- Making and freeing them */

static Result *allocate(size_t size) { return PyObject_Calloc(1, sizeof(Result) + size) ?: own(PyErr_NoMemory()); }

static Result *set_up(Result *result, i64 key, Task *task) {
    result->key = key, result->task = new_reference(task), result->data = new_reference(None);
    return PyObject_Init(result, result_type);
}

Task *new_task(i64 key, Text name, Any group, Any batch, Any deps, Text whole, Any pattern, Any options) {
    ssize_t degree = length(deps), name_bytes = name.size, abridged_bytes = -1;
    if (MAX(degree, name_bytes) > INT32_MAX) throw(PyExc_OverflowError, "a task is too large");
    char abridged[SHORT_PAYLOAD];
    if (pattern && MAX(whole.size, length(pattern)) <= LONGEST_PATTERN)
        abridged_bytes = abridge(whole, text_of(pattern), abridged, MIN(whole.size, SHORT_PAYLOAD));
    bool is_long = abridged_bytes < 0 && whole.size > SHORT_PAYLOAD;
    char *code = abridged_bytes < 0 ? whole.bytes : abridged;
    ssize_t inline_bytes = is_long ? 0 : abridged_bytes < 0 ? whole.size : abridged_bytes;
    Result *first = allocate(sizeof(Task) + degree * sizeof(Any) + name_bytes + inline_bytes);
    Task *task = own(PyObject_Init(first + 1, task_type));
    task->key = key, task->steps = 1, task->first_degree = degree;
    task->name_bytes = name_bytes, task->payload_bytes = inline_bytes;
    memcpy(name_of(task), name.bytes, name_bytes);
    memcpy(name_of(task) + name_bytes, code, inline_bytes);
    task->group = new_reference(group), task->batch = new_reference(batch);
    task->options = new_reference(options);
    task->worker = new_reference(None), task->sent_to = new_reference(None);
    if (abridged_bytes >= 0) task->pattern = new_reference(pattern);
    if (is_long) set_rare(&task->rare, LONG_PAYLOAD, bytes_of(whole));
    for (; task->degree < degree; task->degree++)
        task->deps[task->degree] = new_reference(as_result(item(deps, task->degree)));
    task->result = set_up(first, key, task);
    return task;
}

NATIVE(make_task, 7) {
    Text name;
    if (!(name.bytes = (char *)PyUnicode_AsUTF8AndSize(args[1], &name.size))) unwind();
    return new_task(as_int(args[0]), name, args[2], args[3], args[4], text_of(args[5]), NULL, args[6]);
}

NATIVE(further_result, 2) {
    i64 key = as_int(args[0]);
    Task *task = as_task(args[1]);
    return own(set_up(allocate(0), key, task));
}

void clear_deps(Task *task) {
    while (task->degree) Py_DecRef(task->deps[--task->degree]);
    if (task->rare) store(&task->rare[WIDE_DEPS], NULL);
}

static void clear_payload(Task *task) {
    task->payload_bytes = 0, store(&task->pattern, NULL);
    if (task->rare) store(&task->rare[LONG_PAYLOAD], NULL);
}

void empty_task(Task *task) {
    Result *former = task->result;
    clear_deps(task), clear_payload(task), set_rare(&task->rare, EXCHANGE, NULL);
    task->result = new_reference(no_result);
    Py_DecRef(former);
}

NATIVE(Task_clear_deps, 0) { return clear_deps(as_task(self)), None; }
NATIVE(Task_clear_payload, 0) { return clear_payload(as_task(self)), None; }

static void free_record(Any record, void *block, Any *rare, Any const *fields, size_t count) {
    Any type = type_of(record);
    while (count) Py_DecRef(fields[--count]);
    for (int field = 0; rare && field < RARE_FIELDS; field++) Py_DecRef(rare[field]);
    PyMem_Free(rare), PyObject_Free(block), Py_DecRef(type);
}

static void free_task(Task *it) {
    clear_deps(it), clear_payload(it);
    free_record(it, (Result *)it - 1, it->rare,
                ARGUMENTS(it->result, it->group, it->batch, it->options, it->worker, it->sent_to));
}

static void free_result(Result *it) {
    free_record(it, (Any)(it + 1) == it->task ? NULL : it, it->rare,
                ARGUMENTS(it->task, it->holders, it->data, it->dependents, it->waiters));
}

/* --- What the rest of the table asks of them */

static int try_set_rare(Any **rare, int field, Any value) {
    if (value && !*rare && !(*rare = PyMem_Calloc(RARE_FIELDS, sizeof(Any))))
        return PyErr_NoMemory(), -1;
    if (*rare) store(*rare + field, value);
    return 0;
}

void set_rare(Any **rare, int field, Any value) { checked(try_set_rare(rare, field, value)); }

Text payload_of(Task *task, char space[LONGEST_PATTERN]) {
    if (RARE(task, LONG_PAYLOAD)) return text_of(task->rare[LONG_PAYLOAD]);
    Text text = {name_of(task) + task->name_bytes, task->payload_bytes};
    return task->pattern ? (Text){space, restore(text, text_of(task->pattern), space)} : text;
}

ssize_t count_results(Task *task) {
    return RARE(task, EXCHANGE) ? length(GET(task->rare[EXCHANGE], results)) : 1;
}

Result *result_at(Task *task, ssize_t at) {
    return RARE(task, EXCHANGE) ? as_result(item(GET(task->rare[EXCHANGE], results), at)) : task->result;
}

bool is_needed(Task *task) { return RARE(task, EXCHANGE) ? IS(task, needed) : task->result->refs > 0; }

ssize_t count_tasks(Tasks tasks) { return !tasks ? 0 : type_of(tasks) == task_type ? 1 : length(tasks); }

Task *task_at(Tasks tasks, ssize_t at) {
    return type_of(tasks) == task_type ? tasks : as_task(item(tasks, at));
}

void add_task(Tasks *tasks, Task *task) {
    if (!*tasks) return store(tasks, task);
    if (type_of(*tasks) == &PyList_Type) return append(*tasks, task);
    SCOPE;
    ssize_t count = count_tasks(*tasks);
    Any more = own(PyTuple_New(count + 1));
    for (ssize_t at = 0; at <= count; at++)
        PyTuple_SetItem(more, at, new_reference(at < count ? task_at(*tasks, at) : task));
    PyObject_GC_UnTrack(more);
    store(tasks, count < FEW ? more : own(PySequence_List(more)));
}

Any take_crowd(Tasks *tasks) {
    if (count_tasks(*tasks) < 2 || count_tasks(*tasks) <= WHOLE(CHORES, TASKS_AT_ONCE)) return NULL;
    Any crowd = type_of(*tasks) == &PyList_Type ? pin(*tasks) : own(PySequence_List(*tasks));
    return store(tasks, NULL), crowd;
}

/* --- The attributes that are not plain fields. These return errors, as Python calls them itself. */

static Any get_name(Task *task, intptr_t unused) {
    return PyUnicode_FromStringAndSize(name_of(task), task->name_bytes);
}

static Any get_payload(Task *task, intptr_t unused) {
    if (RARE(task, LONG_PAYLOAD)) return new_reference(task->rare[LONG_PAYLOAD]);
    char space[LONGEST_PATTERN];
    Text text = payload_of(task, space);
    return PyBytes_FromStringAndSize(text.bytes, text.size);
}

/* A wide task keeps its tuple, so that looking at its first few inputs costs little. */
static Any get_deps(Task *task, intptr_t unused) {
    if (RARE(task, WIDE_DEPS)) return new_reference(task->rare[WIDE_DEPS]);
    Any deps = PyTuple_New(task->degree);
    for (int at = 0; deps && at < task->degree; at++)
        PyTuple_SetItem(deps, at, new_reference(task->deps[at]));
    if (task->degree > 4 * FEW && try_set_rare(&task->rare, WIDE_DEPS, deps) < 0)
        return Py_DecRef(deps), NULL;
    return deps;
}

static Any get_group(Result *result, intptr_t unused) { return new_reference(result->task->group); }

static Any get_holders(Result *result, intptr_t unused) {
    if (!result->holders) return new_reference(None);
    if (type_of(result->holders) == &PyDict_Type) return new_reference(result->holders);
    Any holders = PyDict_New(), copy = PyLong_FromLongLong(result->copy);
    if (!holders || !copy || PyDict_SetItem(holders, result->holders, copy) < 0) store(&holders, NULL);
    return Py_DecRef(copy), holders;
}

static Any get_tasks(char *result, intptr_t offset) {
    Tasks tasks = *(Tasks *)(result + offset);
    if (!tasks) return new_reference(None);
    return type_of(tasks) == task_type ? PyTuple_Pack(1, tasks) : new_reference(tasks);
}

static int set_tasks(char *result, Any tasks, intptr_t offset) {
    if (!tasks || (tasks != None && type_of(tasks) != &PyList_Type))
        return PyErr_Format(PyExc_TypeError, "neither a list nor None"), -1;
    return store((Tasks *)(result + offset), tasks == None ? NULL : tasks), 0;
}

#define RARE_ATTRIBUTE(Record, name, field, absent)                                \
    static Any get_##name(Record *record, intptr_t unused) {                       \
        return new_reference(RARE(record, field) ? record->rare[field] : absent);  \
    }                                                                              \
    static int set_##name(Record *record, Any value, intptr_t unused) {            \
        return try_set_rare(&record->rare, field, value == absent ? NULL : value); \
    }
RARE_ATTRIBUTE(Task, exchange, EXCHANGE, None)
RARE_ATTRIBUTE(Task, failure, FAILURE, None)
RARE_ATTRIBUTE(Task, own_files, OWN_FILES, no_bytes)
RARE_ATTRIBUTE(Result, watchers, WATCHERS, None)
RARE_ATTRIBUTE(Result, cancelled, CANCELLED, None)
RARE_ATTRIBUTE(Result, asked, ASKED, zero)

#define BIT_ATTRIBUTE(name)                                                                        \
    static Any get_##name(Task *task, intptr_t unused) { return new_reference(boolean(task->name)); } \
    static int set_##name(Task *task, Any value, intptr_t unused) {                                \
        if (value != True && value != False) return PyErr_Format(PyExc_TypeError, "no bool"), -1;  \
        return task->name = value == True, 0;                                                      \
    }
BIT_ATTRIBUTE(made)
BIT_ATTRIBUTE(has_effect)
BIT_ATTRIBUTE(is_built_on)

#define FIELD(Record, name, kind, flags) {#name, kind, offsetof(Record, name), flags, NULL}
#define COMPUTED(name) {#name, get_##name, NULL, NULL, 0}
#define WRITABLE(name) {#name, get_##name, set_##name, NULL, 0}

static MemberDef task_fields[] = {
    FIELD(Task, key, T_LONGLONG, READONLY),      FIELD(Task, result, T_OBJECT_EX, READONLY),
    FIELD(Task, group, T_OBJECT_EX, READONLY),   FIELD(Task, batch, T_OBJECT_EX, READONLY),
    FIELD(Task, options, T_OBJECT_EX, READONLY), FIELD(Task, steps, T_INT, READONLY),
    FIELD(Task, worker, T_OBJECT_EX, 0),         FIELD(Task, sent_to, T_OBJECT_EX, 0),
    FIELD(Task, unchecked, T_INT, 0),            FIELD(Task, state, T_UBYTE, 0),
    {0},
};
static GetSetDef task_attributes[] = {
    COMPUTED(name),     COMPUTED(payload),    COMPUTED(deps),
    WRITABLE(exchange), WRITABLE(failure),    WRITABLE(own_files),
    WRITABLE(made),     WRITABLE(has_effect), WRITABLE(is_built_on),
    {0},
};
static MemberDef result_fields[] = {
    FIELD(Result, key, T_LONGLONG, READONLY), FIELD(Result, task, T_OBJECT_EX, READONLY),
    FIELD(Result, size, T_LONGLONG, 0),       FIELD(Result, checksum, T_LONGLONG, 0),
    FIELD(Result, data, T_OBJECT_EX, 0),      FIELD(Result, uses, T_INT, 0),
    FIELD(Result, refs, T_INT, 0),            FIELD(Result, holds, T_INT, 0),
    FIELD(Result, children, T_INT, 0),        FIELD(Result, mentions, T_INT, 0),
    FIELD(Result, reads, T_INT, 0),           FIELD(Result, literal, T_BOOL, 0),
    FIELD(Result, ready, T_BOOL, 0),          FIELD(Result, kept, T_BOOL, 0),
    FIELD(Result, hot, T_BOOL, 0),            FIELD(Result, watched, T_BOOL, 0),
    FIELD(Result, awaits_save, T_BOOL, 0),    FIELD(Result, stays, T_BOOL, 0),
    FIELD(Result, delivered, T_LONGLONG, 0),
    {0},
};
static GetSetDef result_attributes[] = {
    COMPUTED(group),     COMPUTED(holders), WRITABLE(watchers),
    WRITABLE(cancelled), WRITABLE(asked),
    {"dependents", get_tasks, set_tasks, NULL, offsetof(Result, dependents)},
    {"waiters", get_tasks, set_tasks, NULL, offsetof(Result, waiters)},
    {0},
};

void define_records(Any types) {
    TypeSlot task[] = {{TP_DEALLOC, free_task}, {TP_MEMBERS, task_fields},
                       {TP_GETSET, task_attributes}, {TP_NEW, refuse_new}, {0}};
    TypeSlot result[] = {{TP_DEALLOC, free_result}, {TP_MEMBERS, result_fields},
                         {TP_GETSET, result_attributes}, {TP_NEW, refuse_new}, {0}};
    task_type = define_type(types, &(TypeSpec){"slackwater." RECORDS ".Task", sizeof(Task), 0, 0, task});
    result_type =
        define_type(types, &(TypeSpec){"slackwater." RECORDS ".Result", sizeof(Result), 0, 0, result});
    no_bytes = new_reference(own(PyBytes_FromStringAndSize("", 0))), zero = new_reference(integer(0));
    Task *nothing = new_task(0, (Text){"nothing", 7}, None, None, new_list(), (Text){"", 0}, NULL, None);
    nothing->state = FORGOTTEN, no_result = new_reference(nothing->result);
}
