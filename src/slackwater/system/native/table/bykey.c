/* ByKey: a worker's copies, window or runs, oldest first. It is laid out like a dict, but a dict's
 * keys would be objects of their own, each a miss of the cache and 32 bytes. */
#include <string.h>

#include "table.h"

typedef struct { i64 key; Any value; /* NULL once it is removed */ } Pair;
typedef struct {
    Object head;
    Pair *pairs;       /* `room` of them, and then twice as many places: see `place_of` */
    ssize_t count;
    uint32_t first, used, room;
} ByKey;

enum { KEYS, VALUES, ITEMS };
typedef struct {
    Object head;
    ByKey *map;
    ssize_t at, count;
    int yields, step; /* with no step it is a view, which makes cursors that have one */
} Cursor;

Any by_key_type;
static Any cursor_type;

enum { PAST_NEIGHBOURS = 9 }; /* it is odd, so every place is tried */

/* Neighbours stay in one line of the cache. */
static uint32_t first_try(i64 key) { return (((uint64_t)key >> 3) * 0x9e3779b97f4a7c15u >> 32) + (key & 7); }

static uint32_t mask_of(ByKey *map) { return 2 * map->room - 1; }

/* A place is 0, or a pair's number from 1 under the rest of its hash, which spares a look at it. */
static uint32_t *place_of(ByKey *map, i64 key) {
    uint32_t *places = (uint32_t *)(map->pairs + map->room), mask = mask_of(map), hash = first_try(key);
    for (uint32_t at = hash;; at += PAST_NEIGHBOURS) {
        uint32_t place = places[at & mask];
        if (!place || ((place ^ hash) <= mask && map->pairs[(place & mask) - 1].key == key)) return &places[at & mask];
    }
}

static Pair *pair_of(ByKey *map, i64 key) {
    uint32_t number = map->count ? *place_of(map, key) & mask_of(map) : 0;
    return number && map->pairs[number - 1].value ? &map->pairs[number - 1] : NULL;
}

static void add(ByKey *map, Pair pair) {
    *place_of(map, pair.key) = (first_try(pair.key) & ~mask_of(map)) | (map->used + 1);
    map->pairs[map->used++] = pair;
}

static bool rebuild(ByKey *map) {
    ByKey former = *map;
    size_t room = 8;
    while (room < (size_t)map->count * 3 / 2 + 4) room *= 2;
    Pair *pairs = room >> 31 ? NULL : PyMem_Calloc(room, sizeof(Pair) + 2 * sizeof(uint32_t));
    if (!pairs) return false;
    map->pairs = pairs, map->room = room, map->first = map->used = 0;
    for (uint32_t at = former.first; at < former.used; at++)
        if (former.pairs[at].value) add(map, former.pairs[at]);
    return PyMem_Free(former.pairs), true;
}

static int insert(ByKey *map, i64 key, Any value) {
    Pair *pair = pair_of(map, key);
    if (pair) return store(&pair->value, value), 0;
    if (map->used == map->room && !rebuild(map)) return PyErr_NoMemory(), -1;
    return add(map, (Pair){key, new_reference(value)}), map->count++, 0;
}

/* Returns the reference that the map had, or NULL. */
static Any extract(ByKey *map, i64 key) {
    Pair *pair = pair_of(map, key);
    if (!pair) return NULL;
    Any value = pair->value;
    pair->value = NULL, map->count--;
    while (map->first < map->used && !map->pairs[map->first].value) map->first++;
    if (map->room > 256 && 16 * map->count < map->room) rebuild(map);
    return value;
}

bool by_key_has(Any map, i64 key) { return pair_of(map, key); }

/* --- For Python */

static ssize_t count_pairs(ByKey *map) { return map->count; }
static int contains(ByKey *map, Any key) { return pair_of(map, key_of(key)) != NULL; }

static Any get(ByKey *map, Any key) {
    Pair *pair = pair_of(map, key_of(key));
    return new_reference(pair ? pair->value : None);
}

static Any subscript(ByKey *map, Any key) { return contains(map, key) ? get(map, key) : missing(key); }
static Any pop(ByKey *map, Any key) { return extract(map, key_of(key)) ?: missing(key); }
static Any take(ByKey *map, Any key) { return extract(map, key_of(key)) ?: new_reference(None); }

static int change(ByKey *map, Any key, Any value) {
    if (value && key_of(key) >= 0) return insert(map, key_of(key), value);
    Any former = pop(map, key);
    return Py_DecRef(former), former ? 0 : -1;
}

static Any new_cursor(ByKey *map, int yields, int step) {
    Cursor *cursor = PyType_GenericAlloc(cursor_type, 0);
    if (!cursor) return NULL;
    cursor->map = new_reference(map), cursor->count = map->count;
    cursor->at = step < 0 ? (ssize_t)map->used - 1 : map->first, cursor->yields = yields, cursor->step = step;
    return cursor;
}

static Any keys(ByKey *map) { return new_cursor(map, KEYS, 1); }
static Any last_keys(ByKey *map, Any unused) { return new_cursor(map, KEYS, -1); }
static Any values(ByKey *map, Any unused) { return new_cursor(map, VALUES, 0); }
static Any items(ByKey *map, Any unused) { return new_cursor(map, ITEMS, 0); }
static Any forwards(Cursor *it) { return it->step ? new_reference(it) : new_cursor(it->map, it->yields, 1); }
static Any backwards(Cursor *it, Any unused) { return new_cursor(it->map, it->yields, -1); }
static ssize_t count_viewed(Cursor *it) { return it->map->count; }

static Any advance(Cursor *it) {
    ByKey *map = it->map;
    if (!it->step) return PyErr_Format(PyExc_TypeError, "a view is no iterator");
    if (it->count != map->count) return PyErr_Format(PyExc_RuntimeError, "a ByKey changed in a loop over it");
    while (0 <= it->at && it->at < map->used) {
        Pair pair = map->pairs[it->at];
        it->at += it->step;
        if (!pair.value) continue;
        if (it->yields == ITEMS) return Py_BuildValue("LO", (long long)pair.key, pair.value);
        return it->yields == KEYS ? PyLong_FromLongLong(pair.key) : new_reference(pair.value);
    }
    return NULL;
}

static void free_cursor(Cursor *cursor) { Py_DecRef(cursor->map), free_object(cursor); }

static void free_map(ByKey *map) {
    while (map->used) Py_DecRef(map->pairs[--map->used].value);
    PyMem_Free(map->pairs), free_object(map);
}

int define_by_key(Any table) {
    static MethodDef of_map[] = {
        {"get", get, METH_O, NULL},
        {"pop", pop, METH_O, NULL},
        {"take", take, METH_O, NULL},
        {"values", values, METH_NOARGS, NULL},
        {"items", items, METH_NOARGS, NULL},
        {"__reversed__", last_keys, METH_NOARGS, NULL},
        {0},
    };
    static MethodDef of_cursor[] = {{"__reversed__", backwards, METH_NOARGS, NULL}, {0}};
    TypeSlot map[] = {
        {MP_LENGTH, count_pairs}, {MP_SUBSCRIPT, subscript}, {MP_ASS_SUBSCRIPT, change}, {TP_ITER, keys},
        {SQ_CONTAINS, contains},  {TP_METHODS, of_map},      {TP_DEALLOC, free_map},     {0},
    };
    TypeSlot cursor[] = {
        {MP_LENGTH, count_viewed}, {TP_ITER, forwards},       {TP_ITERNEXT, advance}, {TP_METHODS, of_cursor},
        {TP_NEW, refuse_new},      {TP_DEALLOC, free_cursor}, {0},
    };
    TypeSpec map_spec = {"slackwater.core.state.keymap.ByKey", sizeof(ByKey), 0, 0, map};
    TypeSpec cursor_spec = {"slackwater.core.state.keymap.Cursor", sizeof(Cursor), 0, 0, cursor};
    return (by_key_type = define_type(table, &map_spec)) && (cursor_type = define_type(table, &cursor_spec)) ? 0 : -1;
}
