/* On Python 3.11 an instance keeps its attributes in a bare table, until its `__dict__` is asked for.
 * Such a dict takes as much memory again, slows each read, and is written to by it. So the table is
 * watched, and a dict that a task has had made for it, as pickling does, is taken away again.
 */
#include "live.h"

#define SHARED_KEYS 872 /* offsetof(PyHeapTypeObject, ht_cached_keys) */

typedef struct { uint8_t *values; Dict *dict; void *collector[2]; Object head; } Instance;

extern char PyDict_Type[];

/* Returns 0 if it has no bare table, and -1 with an exception set. */
int mark_bare_table(struct watch *watch, Object *object) {
    Instance *instance = (void *)object - offsetof(Instance, head);
    if (Py_Version >= 0x030C0000 || !instance->values) return 0;
    /* Before the table come its places in the order of their use, their count, and the size of all that. */
    uint8_t *values = instance->values;
    int places = 0;
    for (int i = 1; i <= values[-2]; i++)
        if (values[-2 - i] >= places) places = values[-2 - i] + 1;
    uintptr_t at = (uintptr_t)instance;
    if (watch_mark(watch, TABLES, (uintptr_t)values - values[-1], values[-1] + 8 * places) < 0) return -1;
    if (watch_mark(watch, HEADS, at, 8) < 0) return -1;
    ADD(find_region(watch, at)->instances[at / PAGE_BYTES % PAGES], at / 8 % WORDS);
    return 1;
}

/* Only a dict that nothing else refers to can go. The others are added to `rest`, if that is given. */
void drop_dicts(struct region *region, int page, List *rest) {
    for (int first = 0; first < WORDS; first += 64)
        for (uint64_t left = region->instances[page][first / 64]; left; left &= left - 1) {
            Instance *instance = (void *)(region->base + 8 * (page * WORDS + first + __builtin_ctzll(left)));
            Dict *dict = instance->dict;
            if (!dict) continue;
            if (dict->head.references == 1 && dict->head.type == PyDict_Type && dict->values &&
                dict->keys == *(void **)(instance->head.type + SHARED_KEYS)) {
                instance->values = dict->values, instance->dict = NULL;
                dict->values = NULL, Py_DecRef(&dict->head);
            } else if (rest) {
                PyList_Append(rest, &dict->head);
            }
        }
}

EXPORT void watch_drop_dicts(struct watch *watch, List *rest) {
    EACH_REGION(watch) EACH_PAGE(region->used[HEADS][group]) drop_dicts(region, page, rest);
}
