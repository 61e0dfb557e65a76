#include "live.h"

typedef struct { Object head; intptr_t fill, used, mask; void *table; } Set;
typedef int Traverse(Object *, int (*)(Object *, void *), void *);

extern Object *PyObject_GenericGetDict(Object *, void *), *PyObject_CallFunctionObjArgs(Object *, ...);
extern long long PyLong_AsLongLong(Object *);
extern void *PyType_GetSlot(void *, int);
extern __attribute__((weak)) int PyDict_AddWatcher(void *), PyDict_Watch(int, Object *);
enum { TP_TRAVERSE = 71, DICT_DEALLOCATED = 5 };

/* A kind of object, as in task/live/kinds.py: flags, its size, and where weak references are. */
enum { FIXED = 1, BODY = 2, LIST = 4, SET = 8, DICT = 16, ATTRIBUTES = 32, MANAGED = 64, OTHER = 128 };
#define SIZE_OF(kind) ((kind) >> 8 & 0xFFFFFF)
#define WEAK_AT(kind) ((kind) >> 32 & 0xFFFFFF)
#define UNDONE(kind) ((kind) >> 56) /* the size of a dict or list that is left to undo.c */

struct walk {
    struct watch *watch;
    List *members, *leaves, *others, *containers;
    Object *classify;
    int keeps_leaves, undoes;
    struct { void *type; int64_t kind; } kinds[64];
};

/* Before Python 3.12, each dict has a version among its own words instead. */
static int64_t dict_changes;

static int count_change(int event) { return dict_changes += event != DICT_DEALLOCATED, 0; }

EXPORT int64_t watch_dict_changes(void) { return dict_changes; }

static int watch_dict(Object *dict) {
    static int watcher = -1;
    if (!PyDict_AddWatcher) return 0;
    if (watcher < 0 && (watcher = PyDict_AddWatcher(count_change)) < 0) return -1;
    return PyDict_Watch(watcher, dict);
}

static int64_t kind_of(struct walk *walk, Object *object) {
    __auto_type known = &walk->kinds[mix((uintptr_t)object->type, 0) % 64];
    if (known->type == object->type) return known->kind;
    Object *answer = PyObject_CallFunctionObjArgs(walk->classify, object->type, NULL);
    if (!answer) return -1;
    known->type = object->type, known->kind = PyLong_AsLongLong(answer);
    Py_DecRef(answer);
    return known->kind;
}

/* A member is kept alive, so that no new object can take its address. */
static int visit(Object *object, void *given) {
    struct walk *walk = given;
    int64_t kind = kind_of(walk, object);
    if (kind <= 0) return kind ? -1 : walk->keeps_leaves ? PyList_Append(walk->leaves, object) : 0;
    if (kind != FIXED || object->references > 1) { /* or else it can't be met again */
        int known = watch_mark(walk->watch, HEADS, (uintptr_t)&object->type, 8);
        if (known) return known < 0 ? -1 : 0;
    }
    return PyList_Append(kind & OTHER ? walk->others : walk->members, object);
}

static int expand(struct walk *walk, Object *object) {
    int64_t kind = kind_of(walk, object), weak = WEAK_AT(kind), failed = 0;
    uintptr_t at = (uintptr_t)object;
    struct watch *watch = walk->watch;
    List *list = (List *)object;
    Set *set = (Set *)object;
    if (kind < 0) return -1;
    int is_bare = kind & MANAGED && !walk->undoes ? mark_bare_table(watch, object) : 0;
    if (is_bare < 0) return -1;
    if (kind & ATTRIBUTES && !is_bare) {
        Object *attributes = PyObject_GenericGetDict(object, NULL);
        if (!attributes) return -1;
        failed |= visit(attributes, walk);
        Py_DecRef(attributes);
    }
    if (kind & MANAGED) failed |= watch_mark(watch, HEADS, at - 24, 8); /* its dict's address */
    int64_t head = UNDONE(kind) ?: 16;
    if (UNDONE(kind)) failed |= PyList_Append(walk->containers, object);
    if (kind & BODY) failed |= watch_mark(watch, HEADS, at + head, (weak ?: SIZE_OF(kind)) - head);
    if (weak) failed |= watch_mark(watch, HEADS, at + weak + 8, SIZE_OF(kind) - weak - 8);
    if (kind & LIST) failed |= watch_mark(watch, TABLES, (uintptr_t)list->items, 8 * list->length);
    if (kind & SET) failed |= watch_mark(watch, TABLES, (uintptr_t)set->table, 16 * (set->mask + 1));
    if (kind & DICT) failed |= watch_dict(object);
    /* Since 3.13 an instance sets these and tells no watcher. The first byte counts them, and
     * their order follows them. */
    uint8_t *values = kind & DICT && Py_Version >= 0x030D0000 ? ((Dict *)object)->values : NULL;
    if (values) failed |= watch_mark(watch, TABLES, (uintptr_t)values, 8 + 9 * *values);
    Traverse *traverse = PyType_GetSlot(object->type, TP_TRAVERSE);
    walk->keeps_leaves = values || (kind != FIXED && (kind & 0xFF) != (BODY | DICT));
    if (UNDONE(kind) && UNDONE(kind) == SIZE_OF(kind)) walk->keeps_leaves = 0;
    return failed < 0 ? -1 : traverse ? traverse(object, visit, walk) : 0;
}

/* Marks all that is reached from `count` objects. What `classify` calls OTHER goes in `others`. */
EXPORT int watch_walk(struct watch *watch, List *members, List *leaves, List *others,
                      List *containers, Object *classify, Object **roots, int64_t count, int undoes) {
    struct walk walk = {watch, members, leaves, others, containers, classify, 1, undoes};
    intptr_t next = members->length;
    for (int64_t i = 0; i < count; i++)
        if (roots[i] && visit(roots[i], &walk)) return -1;
    while (next < members->length)
        if (expand(&walk, members->items[next++])) return -1;
    return 0;
}

static int immortalise(Object *object, void *count) {
    if ((int32_t)object->references >= 0) object->references = (intptr_t)count;
    return 0;
}

/* Since Python 3.12, reading an immortal object writes nothing. So its page is never copied. */
EXPORT void watch_immortalise(List *objects, intptr_t count) {
    for (intptr_t i = 0; i < objects->length; i++) {
        Object *object = objects->items[i], *key, *value;
        Traverse *traverse = PyType_GetSlot(object->type, TP_TRAVERSE);
        immortalise(object, (void *)count);
        if (traverse) traverse(object, immortalise, (void *)count);
        if (PyType_GetFlags(object->type) & IS_DICT) /* whose keys of text are not traversed */
            for (intptr_t at = 0; PyDict_Next(object, &at, &key, &value);)
                immortalise(key, (void *)count);
    }
}
