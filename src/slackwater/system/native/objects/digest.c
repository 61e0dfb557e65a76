/* Hashes a value from the hashes of its parts, so it is of no account which of those are one object.
 *
 * An object whose identity counts, or that is within itself, gets a number when that is first seen.
 * The number then stands for it everywhere, and its contents are hashed once, on the side.
 */
#include "objects.h"

#include <string.h>

#define LONG_TEXT 512 /* is worth a call to xxHash, and remembering */
#define SHORT_TUPLE 8

enum { HAS_IDENTITY = 1, IS_LEAF = 2, IS_ITERATOR = 4 }; /* as in native.py */
enum { NONE = 1, BOOL, INT, FLOAT, TEXT, BYTES, TUPLE, LIST, DICT, OTHER, NUMBERED };
enum { TREATMENTS, LEARN, HASH_BUFFER, DICT_NAME }; /* the items of `bound` */

extern unsigned long long PyLong_AsUnsignedLongLongMask(Object *);
extern Object *PyMemoryView_FromMemory(const char *, intptr_t, int), *PyIter_Next(Object *);
extern int Py_EnterRecursiveCall(const char *), PyObject_IsTrue(Object *);
extern void Py_LeaveRecursiveCall(void);

typedef struct {
    Object *bound;
    Table met; /* each with its hash or number, once it has one. They are held, to keep their addresses */
    uint64_t numbers, aside, steps;
    int failed, iterators; /* that it is within. Their holders are unseen, and so may recur */
} Walk;

static uint64_t hash_of(Walk *, Object *);

/* One to one in either argument. The second half is SplitMix64's. */
static inline uint64_t mix(uint64_t hash, uint64_t word) {
    hash = (hash + 1) * 0x9E3779B97F4A7C15 ^ word;
    hash = (hash ^ hash >> 30) * 0xBF58476D1CE4E5B9;
    hash = (hash ^ hash >> 27) * 0x94D049BB133111EB;
    return hash ^ hash >> 31;
}

static uint64_t fail(Walk *walk) { return walk->failed = 1; }

static Entry *place_of(Walk *walk, Object *object) { return table_find(&walk->met, (uintptr_t)object); }

static uint64_t hash_or_number(Walk *walk, Entry *met) {
    return met->value ? met->value : (met->value = mix(NUMBERED, ++walk->numbers));
}

static uint64_t of_bytes(Walk *walk, uint64_t hash, const char *bytes, intptr_t size) {
    uint64_t word = 0;
    hash = mix(hash, size), walk->steps += size / 64;
    if (size >= LONG_TEXT) {
        Object *view = PyMemoryView_FromMemory(bytes, size, 0x100 /* PyBUF_READ */);
        Object *digest = view ? PyObject_CallOneArg(item_of(walk->bound, HASH_BUFFER), view) : NULL;
        word = digest ? PyLong_AsUnsignedLongLongMask(digest) : fail(walk);
        return Py_DecRef(digest), Py_DecRef(view), mix(hash, word);
    }
    for (; size > 8; size -= 8, bytes += 8) memcpy(&word, bytes, 8), hash = mix(hash, word);
    for (word = 0; size--;) word = word << 8 | (uint8_t)bytes[size];
    return mix(hash, word);
}

/* A part is held meanwhile, as the Python that is called may change what it was found in. */
static uint64_t of_borrowed(Walk *walk, Object *part) {
    uint64_t hash = hash_of(walk, held(part));
    return Py_DecRef(part), hash;
}

static uint64_t of_new(Walk *walk, Object *part) {
    uint64_t hash = part ? hash_of(walk, part) : fail(walk);
    return Py_DecRef(part), hash;
}

static uint64_t of_container(Walk *walk, Object *value) {
    uint64_t hash = value->type == PyDict_Type ? DICT : value->type == PyList_Type ? LIST : TUPLE;
    Object *key, *entry;
    if (hash != DICT)
        for (intptr_t at = 0; !walk->failed && at < length_of(value); at++)
            hash = mix(hash, of_borrowed(walk, item_of(value, at)));
    else
        for (intptr_t next = 0; !walk->failed && PyDict_Next(value, &next, &key, &entry);) {
            Py_IncRef(entry);
            hash = mix(hash, of_borrowed(walk, key));
            hash = mix(hash, of_new(walk, entry));
        }
    return hash;
}

static uint64_t of_treated(Walk *walk, Object *value, Object *treatment, int flags) {
    uint64_t hash = mix(OTHER, of_borrowed(walk, item_of(treatment, 1)));
    if (walk->failed) return 0;
    if (!(flags & IS_ITERATOR))
        return mix(hash, of_new(walk, PyObject_CallOneArg(item_of(treatment, 0), value)));
    walk->iterators++;
    for (Object *item; !walk->failed && (item = PyIter_Next(value));)
        hash = mix(hash, of_new(walk, item));
    walk->iterators--;
    return PyErr_Occurred() ? fail(walk) : hash;
}

static int is_short_and_flat(Object *value) {
    if (value->type != PyTuple_Type || length_of(value) > SHORT_TUPLE) return 0;
    for (intptr_t at = 0; at < length_of(value); at++)
        if (!is_scalar(item_of(value, at))) return 0;
    return 1;
}

static int has_attributes(Walk *walk, Object *value) {
    Object *attributes = PyObject_GetAttr(value, item_of(walk->bound, DICT_NAME));
    int has = attributes ? PyObject_IsTrue(attributes) : -1;
    if (has < 0) fail(walk);
    return Py_DecRef(attributes), has > 0;
}

/* Of anything but a short scalar. It has `bytes` or a `treatment`, or else is a container. */
static uint64_t of_compound(Walk *walk, Object *value, Object *treatment, const char *bytes, intptr_t size) {
    int flags = treatment ? PyLong_AsUnsignedLongLongMask(item_of(treatment, 2)) : 0;
    int has_identity = flags & HAS_IDENTITY && has_attributes(walk, value);
    int may_recur = value->references > 2; /* its holder's, and this walk's */
    int is_noted = has_identity ? may_recur || walk->iterators
                                : may_recur && !(flags & IS_LEAF) && !is_short_and_flat(value);
    Entry unnoted = {0};
    if (is_noted) {
        Entry *met = place_of(walk, value);
        if (met->key) return hash_or_number(walk, met);
        if (!table_add(&walk->met, (uintptr_t)value)) return fail(walk);
        Py_IncRef(value);
    }
    if (has_identity) hash_or_number(walk, is_noted ? place_of(walk, value) : &unnoted);
    if (walk->failed || Py_EnterRecursiveCall(" while hashing a value")) return fail(walk);
    uint64_t hash = treatment ? of_treated(walk, value, treatment, flags)
                    : bytes   ? of_bytes(walk, value->type == PyBytes_Type ? BYTES : TEXT, bytes, size)
                              : of_container(walk, value);
    Py_LeaveRecursiveCall();
    Entry *met = is_noted ? place_of(walk, value) : &unnoted;
    if (!met->value) return met->value = hash;
    walk->aside = mix(mix(walk->aside, met->value), hash);
    return met->value;
}

static uint64_t hash_of(Walk *walk, Object *value) {
    void *type = value->type;
    if (walk->failed) return 0;
    walk->steps++;
    if (type == PyUnicode_Type || type == PyBytes_Type) {
        intptr_t size = length_of(value);
        int is_text = type == PyUnicode_Type;
        const char *bytes = is_text ? PyUnicode_AsUTF8AndSize(value, &size) : PyBytes_AsString(value);
        if (bytes && size < LONG_TEXT) return of_bytes(walk, is_text ? TEXT : BYTES, bytes, size);
        if (bytes) return of_compound(walk, value, NULL, bytes, size);
        if (!has_surrogate()) return fail(walk);
    } else if (type == PyLong_Type) {
        int overflow;
        long long number = PyLong_AsLongLongAndOverflow(value, &overflow);
        if (!overflow) return mix(INT, number);
    } else if (type == PyFloat_Type) {
        uint64_t bits;
        return memcpy(&bits, &((Float *)value)->number, 8), mix(FLOAT, bits);
    } else if (type == PyBool_Type || value == &_Py_NoneStruct) {
        return mix(type == PyBool_Type ? BOOL : NONE, value == &_Py_TrueStruct);
    } else if (type == PyTuple_Type || type == PyList_Type || type == PyDict_Type) {
        return of_compound(walk, value, NULL, NULL, 0);
    }
    Object *known = PyDict_GetItem(item_of(walk->bound, TREATMENTS), type);
    Object *treatment = known ? held(known) : PyObject_CallOneArg(item_of(walk->bound, LEARN), type);
    uint64_t hash = treatment ? of_compound(walk, value, treatment, NULL, 0) : fail(walk);
    return Py_DecRef(treatment), hash;
}

static Object *digest(Object *bound, Object *value) {
    Walk walk = {bound};
    table_open(&walk.met);
    unsigned long long hash = of_borrowed(&walk, value);
    for (size_t at = 0; at < walk.met.places; at++) Py_DecRef((Object *)walk.met.entries[at].key);
    table_close(&walk.met);
    hash = mix(hash, walk.aside);
    return walk.failed ? NULL : Py_BuildValue("KK", hash, (unsigned long long)walk.steps);
}

EXPORT Method digester = {"digest", digest, ONE_ARGUMENT};
