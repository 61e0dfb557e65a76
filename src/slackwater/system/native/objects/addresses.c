/* A hash of which objects some containers and instances hold, to see quickly that none has changed. */
#include "objects.h"

extern Object *PyObject_GetIter(Object *), *PyIter_Next(Object *);
extern Object *PyObject_GenericGetDict(Object *, void *), *PyLong_FromUnsignedLongLong(unsigned long long);

static inline uint64_t with(uint64_t hash, const void *address) {
    hash = (hash ^ (uintptr_t)address) * 0x9E3779B97F4A7C15;
    return hash ^ hash >> 29;
}

static uint64_t with_entries(uint64_t hash, Object *dict) {
    Object *key, *value;
    for (intptr_t next = 0; PyDict_Next(dict, &next, &key, &value);) hash = with(with(hash, key), value);
    return hash;
}

/* Of (a list of objects of one type, their size, whether they have a `__dict__`, and which
 * built-in container they are or else None). */
static Object *hash_all(Object *unused, Object *given) {
    Object *owners = item_of(given, 0);
    intptr_t words = PyLong_AsSsize_t(item_of(given, 1)) / sizeof(void *);
    int has_dict = item_of(given, 2) == &_Py_TrueStruct;
    void *container = item_of(given, 3);
    uint64_t total = 0;
    for (intptr_t at = 0; at < length_of(owners); at++) {
        Object *owner = item_of(owners, at), *part = NULL, *item;
        uint64_t hash = with(at + 1, owner->type);
        if (container == PyList_Type) {
            for (intptr_t i = 0; i < length_of(owner); i++) hash = with(hash, ((List *)owner)->items[i]);
        } else if (container != &_Py_NoneStruct) {
            if (container == PyDict_Type) hash = with_entries(hash, owner);
            if (owner->type != PyDict_Type && !(part = PyObject_GetIter(owner))) return NULL;
            for (; part && (item = PyIter_Next(part)); Py_DecRef(item)) hash = with(hash, item);
            if (part && PyErr_Occurred()) return Py_DecRef(part), NULL;
        } else {
            for (intptr_t i = 2; i < words; i++) hash = with(hash, ((void **)owner)[i]);
            if (has_dict && !(part = PyObject_GenericGetDict(owner, NULL))) return NULL;
            if (part) hash = with_entries(hash, part);
        }
        if (part) Py_DecRef(part);
        total += hash;
    }
    return PyLong_FromUnsignedLongLong(total);
}

EXPORT Method hash_of_addresses = {"hash_of_addresses", hash_all, ONE_ARGUMENT};
