/* Fills a large dict. Each insertion misses the cache four times, one after the other. So the
 * probes of a group of keys are first followed side by side, only to fetch what they will read.
 */
#include "tables.h"

#include <stddef.h>

#define GROUP 32
#define PROBES 4
#define HASH_AT 24 /* in a string */

typedef struct {
    intptr_t references;
    uint8_t log_size, log_index_bytes, has_only_text;
    intptr_t usable, used;
    int32_t indices[];
} Keys;
typedef struct { Object head; intptr_t used, version; Keys *keys; } Dict;

extern intptr_t PyObject_Hash(Object *);
extern int PyDict_SetItem(Dict *, Object *, Object *), PyDict_Update(Dict *, Dict *);
extern Dict *PyDict_New(void);

static void fetch(Keys *keys, const uintptr_t *hashes, int count) {
    uintptr_t mask = ((uintptr_t)1 << keys->log_size) - 1, at[GROUP];
    char **entries = (char **)(keys->indices + mask + 1), **met[GROUP];
    __asm__ volatile(""); /* or GCC drops a function that only prefetches */
    if (keys->log_index_bytes != keys->log_size + 2) return; /* it is small */
    for (int i = 0; i < count; i++) __builtin_prefetch(&keys->indices[at[i] = hashes[i] & mask]);
    for (int probe = 1; probe <= PROBES; probe++) {
        int meetings = 0;
        for (int i = 0; i < count; i++) {
            intptr_t entry = keys->indices[at[i]];
            if (entry < 0) continue;
            __builtin_prefetch(met[meetings++] = entries + entry * (keys->has_only_text ? 2 : 3));
            at[i] = (5 * at[i] + (hashes[i] >> 5 * probe) + 1) & mask;
            __builtin_prefetch(&keys->indices[at[i]]);
        }
        while (keys->has_only_text && meetings--) __builtin_prefetch(*met[meetings] + HASH_AT);
    }
}

static int insert(Dict *dict, List *pairs) {
    uintptr_t hashes[GROUP];
    Object **end = pairs->items + pairs->length;
    for (Object **first = pairs->items; first < end; first += 2 * GROUP) {
        int count = end - first < 2 * GROUP ? (end - first) / 2 : GROUP;
        for (int i = 0; i < count; i++)
            if ((hashes[i] = PyObject_Hash(first[2 * i])) == (uintptr_t)-1) return -1;
        fetch(dict->keys, hashes, count);
        for (int i = 0; i < count; i++)
            if (PyDict_SetItem(dict, first[2 * i], first[2 * i + 1])) return -1;
    }
    return 0;
}

/* Python has no call for this. But an update makes room for all that the other dict claims. */
static int make_room(Dict *dict, List *pairs) {
    Dict *first = PyDict_New();
    if (!first) return -1;
    int failed = PyDict_SetItem(first, pairs->items[0], pairs->items[1]);
    if (!failed) first->used = pairs->length / 2, failed = PyDict_Update(dict, first), first->used = 1;
    Py_DecRef(first);
    return failed;
}

/* `pairs` has keys and values in turn. */
EXPORT Dict *table_build(List *pairs) {
    Dict *dict = PyDict_New();
    if (!dict || pairs->length < 2 || !(make_room(dict, pairs) || insert(dict, pairs))) return dict;
    Py_DecRef(dict);
    return NULL;
}
