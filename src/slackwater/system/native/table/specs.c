/* Decodes a batch's tasks, straight from the bytes that its client sent: see core/state/specs.py. */
#include <stdlib.h>
#include <string.h>

#include "unpacking.h"

/* A TaskSpec of protocol/clients.py. */
typedef struct {
    i64 key, group, uses, steps;
    ssize_t degree;
    Reader deps;
    Text name, payload, options; /* the options are packed, and empty for None */
    bool is_special;             /* it may be a literal or an exchange */
} Spec;

static i64 read_count(Reader *in) {
    i64 count = read_int(in);
    return expect(in, 0 <= count && count <= (i64)1 << 62) ? count : 0;
}

static Spec read_spec(Reader *in) {
    Spec spec = {.steps = 1, .options.bytes = ""};
    ssize_t fields = read_list(in);
    expect(in, fields >= 5 && (spec.key = read_int(in)) >= 0);
    spec.name = read_text(in), spec.group = read_count(in), spec.degree = read_list(in), spec.deps = *in;
    read_values(in, spec.degree), spec.payload = read_bytes(in);
    if (fields > 5) spec.uses = read_count(in);
    if (fields > 6) spec.steps = read_count(in);
    if (fields > 7 && !read_if(in, 0xc0)) spec.options = read_values(in, 1);
    if (fields > 8 && !read_if(in, 0xc0)) spec.is_special = read_values(in, 1).size;
    if (fields > 9 && !read_if(in, 0x90)) spec.is_special = read_values(in, 1).size;
    if (fields > 10) read_values(in, fields - 10);
    return spec;
}

static bool is_ascii(Text text) {
    char all = 0;
    for (ssize_t at = 0; at < text.size; at++) all |= text.bytes[at];
    return !(all & 0x80);
}

static int compare_keys(const void *a, const void *b) { return (*(i64 *)a > *(i64 *)b) - (*(i64 *)a < *(i64 *)b); }

/* It may sort them. */
static bool any_repeats(i64 *keys, ssize_t count) {
    ssize_t rising = 1;
    while (rising < count && keys[rising - 1] < keys[rising]) rising++;
    if (rising >= count) return false;
    if (count > 16) qsort(keys, count, sizeof *keys, compare_keys);
    for (ssize_t at = 1; at < count; at++)
        for (ssize_t earlier = count > 16 ? at - 1 : 0; earlier < at; earlier++)
            if (keys[earlier] == keys[at]) return true;
    return false;
}

static Any unreadable(void) {
    return PyErr_Format(PyExc_ValueError, "a field is missing, or has the wrong type or range");
}

static Any room_for_keys(ssize_t count) { return PyBytes_FromStringAndSize(NULL, count * sizeof(i64)); }

/* Or -1. */
static int repeats_an_input(Spec spec) {
    i64 few[64], *keys = few;
    OWNED more = NULL;
    if (spec.degree > 64) {
        if (!(more = room_for_keys(spec.degree))) return -1;
        keys = (i64 *)text_of(more).bytes;
    }
    for (ssize_t at = 0; at < spec.degree; at++) keys[at] = read_int(&spec.deps);
    return spec.deps.failed ? (unreadable(), -1) : any_repeats(keys, spec.degree);
}

static Any _survey(Any module, Any args) {
    Any packed;
    ssize_t groups;
    Reader in;
    if (!PyArg_ParseTuple(args, "On", &packed, &groups) || open_reader(&in, packed) < 0) return NULL;
    ssize_t count = read_list(&in), first = in.at - in.start;
    OWNED keys = room_for_keys(count);
    OWNED spans = PyList_New(0);
    if (!keys || !spans) return NULL;
    Text options = {"", 0};
    for (ssize_t at = 0; at < count; at++) {
        ssize_t start = in.at - in.start;
        Spec spec = read_spec(&in);
        if (in.failed) break;
        int repeats = repeats_an_input(spec);
        if (repeats < 0) return NULL;
        bool has_new_options = spec.options.size && (spec.options.size != options.size ||
                                                     memcmp(spec.options.bytes, options.bytes, options.size));
        if (has_new_options) options = spec.options;
        if (repeats || has_new_options || spec.is_special || spec.group >= groups || !is_ascii(spec.name)) {
            OWNED span = Py_BuildValue("nn", start, (ssize_t)(in.at - in.start));
            if (!span || PyList_Append(spans, span) < 0) return NULL;
        }
        ((i64 *)text_of(keys).bytes)[at] = spec.key;
    }
    return in.failed ? unreadable() : Py_BuildValue("OnO", keys, first, spans);
}

/* A tuple, which is empty if one of them is unknown. */
static Any inputs_of(Spec spec, Any tasks, Any further_results) {
    OWNED deps = PyTuple_New(spec.degree);
    for (ssize_t at = 0; deps && at < spec.degree; at++) {
        i64 key = read_int(&spec.deps);
        Task *task = index_get(tasks, key);
        if (task && type_of(task) != task_type) return wrong_type("a task");
        Any dep = task ? task->result : index_get(further_results, key);
        if (!dep) return PyTuple_New(0);
        PyTuple_SetItem(deps, at, new_reference(dep));
    }
    return new_reference(deps);
}

/* A payload that could not be abridged becomes its group's pattern. */
static Task *task_of(Spec spec, Any group, Any batch, Any deps, Any options, Any patterns) {
    Any pattern = PyDict_GetItemWithError(patterns, group);
    if (pattern && type_of(pattern) != &PyBytes_Type) return wrong_type("bytes");
    if (!pattern && PyErr_Occurred()) return NULL;
    Task *task = new_task(spec.key, spec.name, group, batch, deps, spec.payload, pattern, options);
    if (!task) return NULL;
    task->steps = MIN(spec.steps, INT32_MAX), task->result->uses = MIN(spec.uses, INT32_MAX);
    if (!task->pattern && spec.payload.size <= LONGEST_PATTERN) {
        OWNED whole = new_reference(RARE(task, LONG_PAYLOAD))
                          ?: PyBytes_FromStringAndSize(spec.payload.bytes, spec.payload.size);
        if (!whole || PyDict_SetItem(patterns, group, whole) < 0) return Py_DecRef(task), NULL;
    }
    return task;
}

static int link_to_inputs(Task *task) {
    for (int at = 0; at < task->degree; at++) {
        Result *dep = task->deps[at];
        dep->children++, dep->reads += dep->reads < INT32_MAX;
        if (add_task(&dep->dependents, task) < 0) return -1;
    }
    return 0;
}

static Any make_tasks(Any module, Any args) {
    Any piece, options, groups, batch, tasks, further, patterns;
    Reader in;
    if (!PyArg_ParseTuple(args, "OOO!OO!O!O!", &piece, &options, &PyList_Type, &groups, &batch, index_type, &tasks,
                          index_type, &further, &PyDict_Type, &patterns) || open_reader(&in, piece) < 0)
        return NULL;
    OWNED made = PyList_New(0);
    OWNED orphans = PyList_New(0);
    if (!made || !orphans) return NULL;
    while (in.at < in.end) {
        Spec spec = read_spec(&in);
        Any group = in.failed ? unreadable() : PyList_GetItem(groups, spec.group);
        OWNED deps = group ? inputs_of(spec, tasks, further) : NULL;
        OWNED task = deps ? task_of(spec, group, batch, deps, spec.options.size ? options : None, patterns) : NULL;
        if (!task || index_put(tasks, spec.key, task) || link_to_inputs(task) || PyList_Append(made, task)) return NULL;
        if (((Task *)task)->degree < spec.degree && PyList_Append(orphans, task) < 0) return NULL;
    }
    return PyTuple_Pack(2, made, orphans);
}

int define_specs(Any table) {
    static MethodDef functions[] = {METHOD(_survey, METH_VARARGS), METHOD(make_tasks, METH_VARARGS), {0}};
    return define_functions(table, functions);
}
