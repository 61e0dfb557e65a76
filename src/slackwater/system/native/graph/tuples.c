/* Makes Tasks: of a call that is written as a tuple (see dask_compat/legacy.py), and for
   dask_compat/expansion. Parts that hold only plain values can be in no cycle, so the collector is
   told to pass them by. That leaves it one object in five to walk. */

#include "objects.h"

object *PyType_GenericAlloc(object *, ssize_t), *PyTuple_New(ssize_t), *PyFrozenSet_New(object *);
int PyTuple_SetItem(object *, ssize_t, object *), PySequence_Contains(object *, object *);
int PyCallable_Check(object *), PySet_Add(object *, object *);
object *PyObject_GetIter(object *), *PyIter_Next(object *);
object *PyObject_GetAttrString(object *, const char *);
int PyObject_GC_IsTracked(object *);
extern object _Py_FalseStruct;

int is_call(object *value) {
    return value->type == &PyTuple_Type && PyTuple_Size(value) &&
           PyCallable_Check(PyTuple_GetItem(value, 0));
}

static void set(object *owner, int name, object *value) {
    ((object **)owner)[slots[name]] = Py_NewRef(value);
}

/* Whether the collector can pass it by, and now will. */
static int hide_plain(object *value) {
    if (!is_plain(value, 0)) return 0;
    if (value->type == &PyTuple_Type && PyTuple_Size(value)) PyObject_GC_UnTrack(value);
    return 1;
}

static object *reference_to(object *key) {
    object *reference = PyType_GenericAlloc(known[TASK_REF], 0);
    if (reference) set(reference, KEY, key);
    if (reference && hide_plain(key)) PyObject_GC_UnTrack(reference);
    return reference;
}

/* Most arguments are keys or numbers. `convert(value, keys)` is asked about the rest. */
static object *argument(object *value, object *keys, object *convert) {
    int is_scalar = value->type == &PyLong_Type || value->type == &PyUnicode_Type;
    if (is_scalar || (value->type == &PyTuple_Type && !is_call(value))) {
        int is_key = PySequence_Contains(keys, value);
        if (is_key < 0) PyErr_Clear(); /* Python will meet it again */
        if (is_key > 0) return reference_to(value);
        if (is_scalar && !is_key) return Py_NewRef(value);
    }
    return PyObject_CallFunction(convert, "OO", value, keys);
}

/* -1 if an exception is set. */
static int add_needs(object *needs, object *value) {
    if (!is_node(value)) return 0;
    if (value->type == known[TASK_REF]) return PySet_Add(needs, slot(value, KEY));
    int is_one = PyType_IsSubtype(value->type, known[TASK_REF]);
    object *found = PyObject_GetAttrString(value, is_one ? "key" : "dependencies"), *each, *key;
    if (found && is_one) PySet_Add(needs, found);
    if (found && !is_one && (each = PyObject_GetIter(found))) {
        while (!PyErr_Occurred() && (key = PyIter_Next(each))) PySet_Add(needs, key), Py_DecRef(key);
        Py_DecRef(each);
    }
    Py_DecRef(found);
    return PyErr_Occurred() ? -1 : 0;
}

/* It takes over `args`, which may be NULL. NULL leaves an exception set, here and below. */
static object *assemble(object *key, object *function, object *args, object *keywords) {
    object *needs = args ? PyFrozenSet_New(0) : 0, *task = 0, *item;
    int failed = !needs, is_hidden = 1;
    for (ssize_t at = 0; !failed && at < PyTuple_Size(args); at++) {
        failed = add_needs(needs, item = PyTuple_GetItem(args, at));
        is_hidden &= item->type == known[TASK_REF] ? is_plain(slot(item, KEY), 0) : hide_plain(item);
    }
    for (ssize_t at = 0; !failed && PyDict_Next(keywords, &at, 0, &item);)
        failed = add_needs(needs, item), is_hidden = 0;
    if (!failed && (task = PyType_GenericAlloc(known[TASK], 0))) {
        set(task, OWN_KEY, key);
        set(task, FUNC, function);
        set(task, ARGS, args);
        set(task, KWARGS, keywords);
        set(task, NEEDS, needs);
        set(task, PRODUCES, &_Py_FalseStruct);
        for (int name = TOKEN; name <= IS_COROUTINE; name++) set(task, name, &_Py_NoneStruct);
        if (is_hidden && PyTuple_Size(args)) PyObject_GC_UnTrack(args), PyObject_GC_UnTrack(needs);
    }
    Py_DecRef(args), Py_DecRef(needs);
    return task;
}

/* Gives `args` back, or frees it if `item` is NULL. */
static object *with_item(object *args, ssize_t at, object *item) {
    if (item && !PyTuple_SetItem(args, at, item)) return args;
    Py_DecRef(args);
    return 0;
}

object *task_of(object *call, object *keys, object *convert) {
    ssize_t length = PyTuple_Size(call) - 1;
    object *args = PyTuple_New(length);
    for (ssize_t at = 0; args && at < length; at++)
        args = with_item(args, at, argument(PyTuple_GetItem(call, 1 + at), keys, convert));
    return assemble(&_Py_NoneStruct, PyTuple_GetItem(call, 0), args, known[NO_KEYWORDS]);
}

/* make_task(key, function, a tuple of values, a byte for each that is 1 for a key, keywords) */
static object *make_task(object *self, object **given, ssize_t count) {
    ssize_t length = PyTuple_Size(given[2]);
    const char *is_key = PyBytes_AsString(given[3]);
    object *args = PyTuple_New(length);
    for (ssize_t at = 0; args && at < length; at++) {
        object *value = PyTuple_GetItem(given[2], at);
        args = with_item(args, at, is_key[at] ? reference_to(value) : Py_NewRef(value));
    }
    return assemble(given[0], given[1], args, given[4]);
}

/* rename_task(key, a Task with no keywords, new keys by old, what renames any other node) */
static object *rename_task(object *self, object **given, ssize_t count) {
    object *task = given[1], *old = slot(task, ARGS), *key;
    ssize_t length = PyTuple_Size(old);
    object *args = PyTuple_New(length);
    for (ssize_t at = 0; args && at < length; at++) {
        object *item = PyTuple_GetItem(old, at);
        if (item->type == known[TASK_REF] && (key = PyDict_GetItem(given[2], slot(item, KEY))))
            item = reference_to(key);
        else item = is_node(item) ? PyObject_CallFunction(given[3], "(O)", item) : Py_NewRef(item);
        args = with_item(args, at, item);
    }
    return assemble(given[0], slot(task, FUNC), args, slot(task, KWARGS));
}

BUILTIN(make_task);
BUILTIN(rename_task);
