/* Makes a Task of a call that is written as a tuple: see `modernise` in graph/nodes.py. */

#include "objects.h"

object *PyType_GenericAlloc(object *, ssize_t), *PyTuple_New(ssize_t), *PyFrozenSet_New(object *);
int PyTuple_SetItem(object *, ssize_t, object *), PySequence_Contains(object *, object *);
int PyCallable_Check(object *), PySet_Add(object *, object *);
object *PyObject_GetIter(object *), *PyIter_Next(object *);
object *PyObject_GetAttrString(object *, const char *);
extern object _Py_FalseStruct;

int is_call(object *value) {
    return value->type == &PyTuple_Type && PyTuple_Size(value) &&
           PyCallable_Check(PyTuple_GetItem(value, 0));
}

static void set(object *owner, int name, object *value) {
    ((object **)owner)[slots[name]] = Py_NewRef(value);
}

/* Most arguments are keys or numbers. `convert(value, keys)` is asked about the rest. */
static object *argument(object *value, object *keys, object *convert) {
    int is_scalar = value->type == &PyLong_Type || value->type == &PyUnicode_Type;
    if (is_scalar || (value->type == &PyTuple_Type && !is_call(value))) {
        int is_key = PySequence_Contains(keys, value);
        if (is_key < 0) PyErr_Clear(); /* Python will meet it again */
        if (is_key > 0) {
            object *reference = PyType_GenericAlloc(known[TASK_REF], 0);
            if (reference) set(reference, KEY, value);
            return reference;
        }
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

/* As `make_task` in Python does. NULL leaves an exception set. */
object *task_of(object *call, object *keys, object *convert) {
    ssize_t length = PyTuple_Size(call) - 1, at = 0;
    object *args = PyTuple_New(length), *needs = PyFrozenSet_New(0), *task = 0, *item;
    for (; args && needs && at < length; at++) {
        if (!(item = argument(PyTuple_GetItem(call, 1 + at), keys, convert))) break;
        if (PyTuple_SetItem(args, at, item) || add_needs(needs, item)) break;
    }
    if (args && needs && at == length && (task = PyType_GenericAlloc(known[TASK], 0))) {
        set(task, FUNC, PyTuple_GetItem(call, 0));
        set(task, ARGS, args);
        set(task, KWARGS, known[NO_KEYWORDS]);
        set(task, NEEDS, needs);
        set(task, PRODUCES, &_Py_FalseStruct);
        for (int name = OWN_KEY; name < SLOTS; name++) set(task, name, &_Py_NoneStruct);
    }
    Py_DecRef(args), Py_DecRef(needs);
    return task;
}
