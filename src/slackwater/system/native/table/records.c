/* Task and Result. Python reads their fields as attributes, and the collector never sees them. */
#include <string.h>

#include "table.h"

enum { SHORT_PAYLOAD = 320, FEW = 6, FORGOTTEN = 9 }; /* the last as in core/state/records.py */
Any task_type, result_type;
static Any no_bytes, zero;
static Result *no_result; /* of every forgotten task, so that it and its own can both be freed */

static char *name_of(Task *task) { return (char *)(task->deps + task->first_degree); }
static ssize_t length(Any list_or_tuple) { return ((SizedObject *)list_or_tuple)->size; }

static int set_rare(Any **rare, int field, Any value) {
    if (value && !*rare && !(*rare = PyMem_Calloc(RARE_FIELDS, sizeof(Any))))
        return PyErr_NoMemory(), -1;
    if (*rare) store(*rare + field, value);
    return 0;
}

/* --- Making and freeing them */

static Result *set_up(Result *result, i64 key, Task *task) {
    result->key = key, result->task = new_reference(task), result->data = new_reference(None);
    return PyObject_Init(result, result_type);
}

/* `deps` is a tuple. */
Task *new_task(i64 key, Text name, Any group, Any batch, Any deps, Text whole, Any pattern, Any options) {
    ssize_t degree = length(deps), abridged_bytes = -1;
    if (MAX(degree, name.size) > INT32_MAX) return PyErr_Format(PyExc_OverflowError, "a task is too large");
    for (ssize_t at = 0; at < degree; at++)
        if (type_of(PyTuple_GetItem(deps, at)) != result_type) return wrong_type("a result");
    char abridged[SHORT_PAYLOAD];
    if (pattern && MAX(whole.size, text_of(pattern).size) <= LONGEST_PATTERN)
        abridged_bytes = abridge(whole, text_of(pattern), abridged, MIN(whole.size, SHORT_PAYLOAD));
    Text code = abridged_bytes < 0 ? whole : (Text){abridged, abridged_bytes};
    Any *rare = NULL;
    if (code.size > SHORT_PAYLOAD) {
        OWNED payload = PyBytes_FromStringAndSize(code.bytes, code.size);
        if (!payload || set_rare(&rare, LONG_PAYLOAD, payload) < 0) return NULL;
        code.size = 0;
    }
    Result *first = PyObject_Calloc(1, sizeof(Result) + sizeof(Task) + degree * sizeof(Any) + name.size + code.size);
    if (!first) return Py_DecRef(rare ? rare[LONG_PAYLOAD] : NULL), PyMem_Free(rare), PyErr_NoMemory();
    Task *task = PyObject_Init(first + 1, task_type);
    task->key = key, task->steps = 1, task->degree = task->first_degree = degree, task->rare = rare;
    task->name_bytes = name.size, task->payload_bytes = code.size;
    memcpy(name_of(task), name.bytes, name.size);
    memcpy(name_of(task) + name.size, code.bytes, code.size);
    task->group = new_reference(group), task->batch = new_reference(batch);
    task->options = new_reference(options);
    task->worker = new_reference(None), task->sent_to = new_reference(None);
    if (abridged_bytes >= 0) task->pattern = new_reference(pattern);
    for (ssize_t at = 0; at < degree; at++) task->deps[at] = new_reference(PyTuple_GetItem(deps, at));
    task->result = set_up(first, key, task);
    return task;
}

static Any make_task(Any module, Any args) {
    long long key;
    Any name, group, batch, deps, payload, options;
    Text text;
    if (!PyArg_ParseTuple(args, "LUOOO!SO", &key, &name, &group, &batch, &PyTuple_Type, &deps, &payload, &options) ||
        !(text.bytes = (char *)PyUnicode_AsUTF8AndSize(name, &text.size)))
        return NULL;
    return new_task(key, text, group, batch, deps, text_of(payload), NULL, options);
}

static Any further_result(Any module, Any args) {
    long long key;
    Task *task;
    if (!PyArg_ParseTuple(args, "LO!", &key, task_type, &task)) return NULL;
    Result *result = PyObject_Calloc(1, sizeof(Result));
    return result ? set_up(result, key, task) : PyErr_NoMemory();
}

static void drop_deps(Task *task) {
    while (task->degree) Py_DecRef(task->deps[--task->degree]);
    set_rare(&task->rare, WIDE_DEPS, NULL);
}

static void drop_payload(Task *task) {
    task->payload_bytes = 0, store(&task->pattern, NULL), set_rare(&task->rare, LONG_PAYLOAD, NULL);
}

static Any clear_deps(Task *task, Any unused) { return drop_deps(task), new_reference(None); }
static Any clear_payload(Task *task, Any unused) { return drop_payload(task), new_reference(None); }

static Any clear(Task *task, Any unused) {
    drop_deps(task), drop_payload(task), set_rare(&task->rare, EXCHANGE, NULL);
    return store((Any *)&task->result, no_result), new_reference(None);
}

#define ALL(...) (Any[]){__VA_ARGS__}, sizeof((Any[]){__VA_ARGS__}) / sizeof(Any)

static void free_record(Any record, void *block, Any *rare, Any const *fields, size_t count) {
    Any type = type_of(record);
    while (count) Py_DecRef(fields[--count]);
    for (int field = 0; rare && field < RARE_FIELDS; field++) Py_DecRef(rare[field]);
    PyMem_Free(rare), PyObject_Free(block), Py_DecRef(type);
}

static void free_task(Task *it) {
    drop_deps(it), drop_payload(it);
    free_record(it, (Result *)it - 1, it->rare,
                ALL(it->result, it->group, it->batch, it->options, it->worker, it->sent_to));
}

static void free_result(Result *it) {
    free_record(it, (Any)(it + 1) == it->task ? NULL : it, it->rare,
                ALL(it->task, it->holders, it->data, it->dependents, it->waiters));
}

/* --- A result's dependents and waiters */

int add_task(Tasks *tasks, Task *task) {
    if (!*tasks) return store(tasks, task), 0;
    if (type_of(*tasks) == &PyList_Type) return PyList_Append(*tasks, task);
    bool is_one = type_of(*tasks) == task_type;
    ssize_t count = is_one ? 1 : length(*tasks);
    OWNED more = (count < FEW ? PyTuple_New : PyList_New)(count + 1);
    if (!more) return -1;
    for (ssize_t at = 0; at <= count; at++) {
        Any each = at == count ? task : is_one ? *tasks : PyTuple_GetItem(*tasks, at);
        (count < FEW ? PyTuple_SetItem : PyList_SetItem)(more, at, new_reference(each));
    }
    if (count < FEW) PyObject_GC_UnTrack(more);
    return store(tasks, more), 0;
}

static Any take_tasks(Tasks *tasks) {
    Any type = *tasks ? type_of(*tasks) : NULL, list;
    if (type == &PyList_Type)
        list = new_reference(*tasks);
    else if (type == &PyTuple_Type)
        list = PySequence_List(*tasks);
    else if ((list = PyList_New(type != NULL)) && type)
        PyList_SetItem(list, 0, new_reference(*tasks));
    if (list) store(tasks, NULL);
    return list;
}

static Any take_waiters(Result *result, Any unused) { return take_tasks(&result->waiters); }
static Any take_dependents(Result *result, Any unused) { return take_tasks(&result->dependents); }

static Any add_waiter(Result *result, Any task) {
    if (type_of(task) != task_type) return wrong_type("a task");
    return add_task(&result->waiters, task) < 0 ? NULL : new_reference(None);
}

/* --- A result's holders */

static bool has_several(Result *result) { return result->holders && type_of(result->holders) == &PyDict_Type; }

static Any get_holders(Result *result, intptr_t unused) {
    if (!result->holders) return new_reference(None);
    if (has_several(result)) return new_reference(result->holders);
    OWNED holders = PyDict_New();
    OWNED copy = PyLong_FromLongLong(result->copy);
    return !holders || !copy || PyDict_SetItem(holders, result->holders, copy) < 0 ? NULL : new_reference(holders);
}

static Any get_holder_count(Result *result, intptr_t unused) {
    return PyLong_FromLongLong(has_several(result) ? PyDict_Size(result->holders) : result->holders != NULL);
}

static Any get_only_holder(Result *result, intptr_t unused) {
    if (!has_several(result)) return new_reference(result->holders ?: None);
    Any worker = None;
    if (PyDict_Size(result->holders) == 1) PyDict_Next(result->holders, &(ssize_t){0}, &worker, NULL);
    return new_reference(worker);
}

static Any add_holder(Result *result, Any const *args, ssize_t count) {
    if (count != 2) return wrong_type("a worker and a number");
    if (!result->holders || result->holders == args[0]) {
        bool is_new = !result->holders;
        i64 copy = PyLong_AsLongLong(args[1]);
        if (copy == -1 && PyErr_Occurred()) return NULL;
        return result->copy = copy, store(&result->holders, args[0]), new_bool(is_new);
    }
    OWNED holders = get_holders(result, 0);
    ssize_t before = holders ? PyDict_Size(holders) : 0;
    if (!holders || PyDict_SetItem(holders, args[0], args[1]) < 0) return NULL;
    return store(&result->holders, holders), new_bool(PyDict_Size(holders) > before);
}

static Any remove_holder(Result *result, Any worker) {
    if (result->holders == worker) return store(&result->holders, NULL), PyLong_FromLongLong(result->copy);
    OWNED copy = has_several(result) ? new_reference(PyDict_GetItemWithError(result->holders, worker)) : NULL;
    if (!copy) return PyErr_Occurred() ? NULL : missing(worker);
    if (PyDict_DelItem(result->holders, worker) < 0) return NULL;
    if (!PyDict_Size(result->holders)) store(&result->holders, NULL);
    return new_reference(copy);
}

/* --- The other attributes that are not plain fields */

static Any get_name(Task *task, intptr_t unused) {
    return PyUnicode_FromStringAndSize(name_of(task), task->name_bytes);
}

static Any get_payload(Task *task, intptr_t unused) {
    if (RARE(task, LONG_PAYLOAD)) return new_reference(task->rare[LONG_PAYLOAD]);
    char space[LONGEST_PATTERN];
    Text text = {name_of(task) + task->name_bytes, task->payload_bytes};
    if (task->pattern) text = (Text){space, restore(text, text_of(task->pattern), space)};
    return PyBytes_FromStringAndSize(text.bytes, text.size);
}

/* A wide task keeps its tuple, so that looking at its first few inputs costs little. */
static Any get_deps(Task *task, intptr_t unused) {
    if (RARE(task, WIDE_DEPS)) return new_reference(task->rare[WIDE_DEPS]);
    Any deps = PyTuple_New(task->degree);
    for (int at = 0; deps && at < task->degree; at++)
        PyTuple_SetItem(deps, at, new_reference(task->deps[at]));
    if (task->degree > 4 * FEW && set_rare(&task->rare, WIDE_DEPS, deps) < 0)
        return Py_DecRef(deps), NULL;
    return deps;
}

static Any get_group(Result *result, intptr_t unused) { return new_reference(result->task->group); }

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
        return set_rare(&record->rare, field, value == absent ? NULL : value);     \
    }
RARE_ATTRIBUTE(Task, exchange, EXCHANGE, None)
RARE_ATTRIBUTE(Task, failure, FAILURE, None)
RARE_ATTRIBUTE(Result, watchers, WATCHERS, None)
RARE_ATTRIBUTE(Result, cancelled, CANCELLED, None)
RARE_ATTRIBUTE(Result, asked, ASKED, zero)

#define BIT_ATTRIBUTE(name)                                                                        \
    static Any get_##name(Task *task, intptr_t unused) { return new_bool(task->name); }            \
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
    FIELD(Task, degree, T_INT, READONLY),
    {0},
};
static GetSetDef task_attributes[] = {
    COMPUTED(name),     COMPUTED(payload),    COMPUTED(deps),
    WRITABLE(exchange), WRITABLE(failure),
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
    COMPUTED(group),    COMPUTED(holders),   COMPUTED(holder_count), COMPUTED(only_holder),
    WRITABLE(watchers), WRITABLE(cancelled), WRITABLE(asked),
    {"dependents", get_tasks, set_tasks, NULL, offsetof(Result, dependents)},
    {"waiters", get_tasks, set_tasks, NULL, offsetof(Result, waiters)},
    {0},
};

static MethodDef task_methods[] = {
    METHOD(clear_deps, METH_NOARGS), METHOD(clear_payload, METH_NOARGS), METHOD(clear, METH_NOARGS), {0},
};
static MethodDef result_methods[] = {
    METHOD(add_holder, METH_FASTCALL), METHOD(remove_holder, METH_O),        METHOD(add_waiter, METH_O),
    METHOD(take_waiters, METH_NOARGS), METHOD(take_dependents, METH_NOARGS), {0},
};
static MethodDef functions[] = {METHOD(make_task, METH_VARARGS), METHOD(further_result, METH_VARARGS), {0}};

int define_records(Any table) {
    TypeSlot task[] = {{TP_DEALLOC, free_task},    {TP_MEMBERS, task_fields}, {TP_GETSET, task_attributes},
                       {TP_METHODS, task_methods}, {TP_NEW, refuse_new},      {0}};
    TypeSlot result[] = {{TP_DEALLOC, free_result},    {TP_MEMBERS, result_fields}, {TP_GETSET, result_attributes},
                         {TP_METHODS, result_methods}, {TP_NEW, refuse_new},        {0}};
    TypeSpec task_spec = {"slackwater.core.state.records.Task", sizeof(Task), 0, 0, task};
    TypeSpec result_spec = {"slackwater.core.state.records.Result", sizeof(Result), 0, 0, result};
    if (!(task_type = define_type(table, &task_spec)) || !(result_type = define_type(table, &result_spec))) return -1;
    OWNED no_deps = PyTuple_New(0);
    Task *nothing = new_task(0, (Text){"nothing", 7}, None, None, no_deps, (Text){"", 0}, NULL, None);
    if (!nothing || !(no_bytes = PyBytes_FromStringAndSize("", 0)) || !(zero = PyLong_FromLongLong(0))) return -1;
    nothing->state = FORGOTTEN, no_result = nothing->result;
    return define_functions(table, functions);
}
