/* Reads records. As with a pickle, they must come from a source that is trusted. */
#include "records.h"

#include <string.h>

#define FEW_MEMBERS 32

enum { TP_DESCR_SET = 55, TP_NEW = 65 }; /* for PyType_GetSlot */
enum { EMPTIED, SETSTATE, FIELDS, NO_ARGUMENTS }; /* the items of `bound` */

typedef Object *(*New)(void *, Object *, Object *);
typedef struct { const uint8_t *bytes; Object *owner; intptr_t size, rest[7]; } View;

extern void *PyType_GetSlot(void *, int), PyUnicode_InternInPlace(Object **), PyBuffer_Release(View *);
extern int PyObject_GetBuffer(Object *, View *, int), PyTuple_SetItem(Object *, intptr_t, Object *);
extern int PyDict_SetItem(Object *, Object *, Object *), PyObject_GenericSetAttr(Object *, Object *, Object *);
extern Object *_PyType_Lookup(void *, Object *), *PyTuple_New(intptr_t), *PyDict_New(void);
extern Object *PyLong_FromLongLong(long long), *PyFloat_FromDouble(double), *PyFrozenSet_New(Object *);
extern Object *PyUnicode_DecodeUTF8(const char *, intptr_t, const char *), *PyTuple_Pack(intptr_t, ...);
extern Object *PyObject_CallObject(Object *, Object *), *PyObject_CallMethodObjArgs(Object *, Object *, ...);
extern Object *PyErr_Format(Object *, const char *, ...), *PyExc_TypeError;
extern int PyType_IsSubtype(void *, void *), PySet_Add(Object *, Object *);
extern char PyType_Type[];

typedef struct {
    Object *bound, *pickled, *shared;
    const uint8_t *start, *at;
    intptr_t next_pickled, next_shared, shared_offset;
    Table made; /* those that recur, by their offsets plus one */
} Reader;

static inline Object *take(Reader *);

static inline uint64_t take_number(Reader *reader) {
    uint64_t number = 0;
    for (int shift = 0;; shift += 7) {
        uint8_t byte = *reader->at++;
        number |= (uint64_t)(byte & 0x7F) << shift;
        if (byte < 0x80) return number;
    }
}

static const char *take_bytes(Reader *reader, intptr_t size) { return (char *)(reader->at += size) - size; }

static Object *dropped(Object *object) { return Py_DecRef(object), NULL; }

/* With a `key`, it is what an AGAIN gives, unless that is known already. */
static inline Object *noted(Reader *reader, Object *object, uintptr_t key) {
    if (!key || !object || table_find(&reader->made, key)->key) return object;
    Entry *entry = table_add(&reader->made, key);
    return entry ? (entry->value = (uintptr_t)held(object), object) : dropped(object);
}

static Object *take_tuple(Reader *reader, intptr_t count) {
    Object *tuple = PyTuple_New(count), *item;
    for (intptr_t at = 0; tuple && at < count; at++)
        if (!(item = take(reader)) || PyTuple_SetItem(tuple, at, item)) return dropped(tuple);
    return tuple;
}

/* It is a proper list all along, since a key's `__hash__` might look at it. */
static Object *take_list(Reader *reader, intptr_t count, uintptr_t key) {
    Object *list = noted(reader, PyList_New(count), key), *item;
    if (list) ((List *)list)->length = 0;
    for (; list && count--; Py_DecRef(item))
        if (!(item = take(reader)) || PyList_Append(list, item)) list = dropped(list);
    return list;
}

/* As pickle does, it passes over descriptors. Otherwise the instance needs no dict of its own. */
static int set_attribute(Object *instance, Object *name, Object *value) {
    if (name->type == PyUnicode_Type) {
        Object *found = _PyType_Lookup(instance->type, name);
        if (!found || !PyType_GetSlot(found->type, TP_DESCR_SET))
            return PyObject_GenericSetAttr(instance, name, value);
    }
    Object *dict = PyObject_GenericGetDict(instance, NULL);
    int failed = !dict || PyDict_SetItem(dict, name, value);
    return Py_DecRef(dict), failed;
}

static Object *filled(Reader *reader, Object *holder, intptr_t count, int (*set)(Object *, Object *, Object *)) {
    while (holder && count--) {
        Object *key = take(reader), *value = key ? take(reader) : NULL;
        if (!value || set(holder, key, value)) holder = dropped(holder);
        Py_DecRef(key), Py_DecRef(value);
    }
    return holder;
}

static Object *set_of(Object *(*make)(Object *), Members members) {
    Object *set = make(NULL);
    for (intptr_t at = 0; set && at < members.count; at++)
        if (PySet_Add(set, members.items[at])) return dropped(set);
    return set;
}

/* Most sets are small, and a list of their members would cost as much as they do. */
static Object *take_set(Reader *reader, intptr_t count, Object *(*make)(Object *)) {
    Object *few[FEW_MEMBERS], *set = NULL;
    Members members = {count > FEW_MEMBERS ? PyMem_Calloc(count, sizeof *few) : few};
    if (!members.items) return PyErr_NoMemory();
    while (members.count < count && (members.items[members.count] = take(reader))) members.count++;
    if (members.count == count) {
        intptr_t slots = take_number(reader);
        const char *kinds = take_bytes(reader, slots);
        if (slots) set = set_with_table(item_of(reader->bound, EMPTIED), make, members, kinds, slots, take_number(reader));
        if (!set && !(slots && PyErr_Occurred())) set = set_of(make, members);
    }
    while (members.count--) Py_DecRef(members.items[members.count]);
    if (members.items != few) PyMem_Free(members.items);
    return set;
}

/* A class may have gained a `__setstate__` or a field since. It then acts as with pickle. */
static Object *take_instance(Reader *reader, Object *class, intptr_t count, uintptr_t key) {
    Object *made = ((New)PyType_GetSlot(class, TP_NEW))(class, item_of(reader->bound, NO_ARGUMENTS), NULL);
    Object *name = item_of(reader->bound, SETSTATE);
    if (!(made = noted(reader, made, key)) || !_PyType_Lookup(class, name))
        return filled(reader, made, count, set_attribute);
    Object *state = filled(reader, PyDict_New(), count, PyDict_SetItem);
    Object *result = state ? PyObject_CallMethodObjArgs(made, name, state, NULL) : NULL;
    return Py_DecRef(state), Py_DecRef(result), result ? made : dropped(made);
}

static Object *take_call(Reader *reader, Object *class, intptr_t count, int is_tuple) {
    Object *items = take_tuple(reader, count), *made;
    if (!items) return NULL;
    Object *fields = is_tuple ? _PyType_Lookup(class, item_of(reader->bound, FIELDS)) : NULL;
    if (fields && fields->type == PyTuple_Type && length_of(fields) == count &&
        PyType_IsSubtype(class, PyTuple_Type)) {
        Object *arguments = PyTuple_Pack(1, items);
        made = arguments ? ((New)PyType_GetSlot(PyTuple_Type, TP_NEW))(class, arguments, NULL) : NULL;
        Py_DecRef(arguments);
    } else {
        made = PyObject_CallObject(class, items);
    }
    return Py_DecRef(items), made;
}

static Object *take_with_class(Reader *reader, int tag, intptr_t count, uintptr_t key) {
    Object *class = take(reader), *made;
    if (!class) return NULL;
    if (!PyType_IsSubtype(class->type, PyType_Type) || !PyType_GetSlot(class, TP_NEW))
        made = PyErr_Format(PyExc_TypeError, "a stored object's class is now %R", class);
    else if (tag == INSTANCE) made = take_instance(reader, class, count, key);
    else made = take_call(reader, class, count, tag == NAMED_TUPLE);
    Py_DecRef(class);
    return made && tag == MAPPING ? filled(reader, made, take_number(reader), PyDict_SetItem) : made;
}

static inline Object *take_new(Reader *reader, int tag, uintptr_t key) {
    uint64_t number = take_number(reader);
    Object *text;
    switch (tag) {
    case CONSTANT: return number ? PyBool_FromLong(number - 1) : held(&_Py_NoneStruct);
    case TEXT:
    case NAME:
        text = PyUnicode_DecodeUTF8(take_bytes(reader, number), number, NULL);
        if (text && tag == NAME) PyUnicode_InternInPlace(&text);
        return text;
    case BYTES: return PyBytes_FromStringAndSize(take_bytes(reader, number), number);
    case PICKLED: return held(item_of(reader->pickled, reader->next_pickled++));
    case TUPLE: return take_tuple(reader, number);
    case LIST: return take_list(reader, number, key);
    case SET: return take_set(reader, number, PySet_New);
    case FROZENSET: return take_set(reader, number, PyFrozenSet_New);
    case DICT: return filled(reader, noted(reader, PyDict_New(), key), number, PyDict_SetItem);
    default: return take_with_class(reader, tag, number, key);
    }
}

static void find_next_shared(Reader *reader) {
    int is_any = reader->next_shared < length_of(reader->shared);
    reader->shared_offset = is_any ? PyLong_AsSsize_t(item_of(item_of(reader->shared, reader->next_shared), 0)) : -1;
}

/* An object that pickle has made too is read only to get past it. */
static Object *take_other(Reader *reader, int tag) {
    intptr_t offset = reader->at - 1 - reader->start;
    uintptr_t key = tag & RECURS ? offset + 1 : 0;
    Object *shared = NULL;
    if (offset == reader->shared_offset) {
        shared = noted(reader, held(item_of(item_of(reader->shared, reader->next_shared++), 1)), key);
        if (!shared) return NULL;
        find_next_shared(reader);
    }
    Object *made = take_new(reader, tag & ~RECURS, key);
    if (key) made = noted(reader, made, key);
    return !shared ? made : made ? (Py_DecRef(made), shared) : dropped(shared);
}

static inline __attribute__((always_inline)) Object *take(Reader *reader) {
    int tag = *reader->at++;
    double real;
    if (tag == FLOAT) return memcpy(&real, take_bytes(reader, 8), 8), PyFloat_FromDouble(real);
    if (tag != INT && tag != AGAIN) return take_other(reader, tag);
    uint64_t number = take_number(reader);
    if (tag == INT) return PyLong_FromLongLong(number >> 1 ^ -(number & 1));
    return held((Object *)table_find(&reader->made, number + 1)->value);
}

/* Of (data, pickled, shared). */
static Object *read_all(Object *bound, Object *given) {
    View view;
    if (PyObject_GetBuffer(item_of(given, 0), &view, 0)) return NULL;
    Reader reader = {bound, item_of(given, 1), item_of(given, 2), view.bytes, view.bytes};
    table_open(&reader.made), find_next_shared(&reader);
    int was_collecting = PyGC_Disable(); /* all that is made stays */
    Object *value = take(&reader);
    if (was_collecting) PyGC_Enable();
    for (size_t at = 0; at < reader.made.places; at++) Py_DecRef((Object *)reader.made.entries[at].value);
    return table_close(&reader.made), PyBuffer_Release(&view), value;
}

EXPORT Method read_records = {"read_records", read_all, ONE_ARGUMENT};
