/* Pickle calls its hooks for every object. These pass on to Python only the few that matter. */
#include "objects.h"

#include <string.h>

#define MOST_PLAIN 256 /* objects, and characters in each */

typedef char Lanes __attribute__((vector_size(16)));

extern int PySequence_Contains(Object *, Object *);
extern int PyUnicode_CompareWithASCIIString(Object *, const char *);

static int may_be_of_main(Object *value, Object *attribute) {
    Object *module = PyObject_GetAttr(value, attribute);
    if (!module) return PyErr_Clear(), 1;
    int may = module->type != PyUnicode_Type || !PyUnicode_CompareWithASCIIString(module, "__main__");
    return Py_DecRef(module), may;
}

/* `bound` is (hook, usual, "__module__"). */
static Object *reduce(Object *bound, Object *value) {
    Object *is_sure = PyDict_GetItem(item_of(bound, 1), value->type);
    if (is_sure && (is_sure == &_Py_TrueStruct || !may_be_of_main(value, item_of(bound, 2))))
        return held(&_Py_NotImplementedStruct);
    return PyObject_CallOneArg(item_of(bound, 0), value);
}

/* `bound` is (hook, a list or None). */
static Object *identify(Object *bound, Object *value) {
    Object *hook = item_of(bound, 0), *met = item_of(bound, 1);
    if (met->type == PyList_Type && PyList_Append(met, value)) return NULL;
    if (value->type == PySet_Type || value->type == PyFrozenSet_Type || is_nan(value))
        return PyObject_CallOneArg(hook, value);
    return held(&_Py_NoneStruct);
}

static int fits(Object *value, int *left) {
    void *type = value->type;
    if (--*left < 0) return 0;
    if (type == PyUnicode_Type || type == PyBytes_Type) return PyObject_Size(value) <= MOST_PLAIN;
    if (type == PyTuple_Type || type == PyList_Type) {
        for (intptr_t at = 0; at < length_of(value); at++)
            if (!fits(item_of(value, at), left)) return 0;
        return 1;
    }
    if (type != PyDict_Type) return is_scalar(value) && !is_nan(value);
    Object *key, *entry;
    for (intptr_t next = 0; PyDict_Next(value, &next, &key, &entry);)
        if (!fits(key, left) || !fits(entry, left)) return 0;
    return 1;
}

static Object *is_plain(Object *unused, Object *value) {
    int left = MOST_PLAIN;
    return PyBool_FromLong(fits(value, &left));
}

/* Looks for the pattern's first two bytes at sixteen places at once. Python's `in` takes one. */
static Object *find(Object *pattern, Object *chunk) {
    if (chunk->type != PyBytes_Type) {
        int is_in = PySequence_Contains(chunk, pattern);
        return is_in < 0 ? NULL : PyBool_FromLong(is_in);
    }
    const char *wanted = PyBytes_AsString(pattern), *bytes = PyBytes_AsString(chunk);
    intptr_t size = length_of(pattern), places = length_of(chunk) - size + 1;
    for (intptr_t start = 0; start < places; start += sizeof(Lanes)) {
        intptr_t end = start + sizeof(Lanes);
        if (end <= places) {
            Lanes first, second;
            uint64_t hits[2];
            memcpy(&first, bytes + start, sizeof first), memcpy(&second, bytes + start + 1, sizeof first);
            first = (Lanes)((first == wanted[0]) & (second == wanted[1]));
            if (memcpy(hits, &first, sizeof hits), !(hits[0] | hits[1])) continue;
        }
        for (intptr_t at = start; at < end && at < places; at++)
            if (bytes[at] == *wanted && !memcmp(bytes + at, wanted, size)) return PyBool_FromLong(1);
    }
    return PyBool_FromLong(0);
}

EXPORT Method finder = {"find", find, ONE_ARGUMENT};
EXPORT Method unless_usual = {"reducer_override", reduce, ONE_ARGUMENT};
EXPORT Method for_sets_and_nans = {"persistent_id", identify, ONE_ARGUMENT};
EXPORT Method needs_no_hooks = {"needs_no_hooks", is_plain, ONE_ARGUMENT};
