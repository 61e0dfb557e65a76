/* Reads and restores where a set's members lie in its table. See serialization/set_tables.py. */
#include "records.h"

#include <string.h>

#define SMALL_SLOTS 8 /* within the set's own object */
#define MOST_COMPARED 65536 /* slots: there may be no room for a second large set */

enum { EMPTY, MEMBER, REMOVED };

typedef struct { Object *member; intptr_t hash; } Slot;
typedef struct {
    Object head;
    intptr_t fill, used, mask;
    Slot *table;
    intptr_t hash, finger;
    Slot small[SMALL_SLOTS];
} Set;

extern Object *PyObject_GetIter(Object *), *PySequence_List(Object *);
extern intptr_t PyObject_Hash(Object *);
extern int PySet_Contains(Set *, Object *);

static char kind_of(Slot slot) { return !slot.member ? EMPTY : slot.hash == -1 ? REMOVED : MEMBER; }

/* -1 after an error. */
static int is_as_if_new(Set *set) {
    Object *members = PyObject_GetIter(&set->head);
    Set *fresh = members ? (Set *)PySet_New(members) : NULL;
    Py_DecRef(members);
    if (!fresh) return -1;
    int is_same = fresh->mask == set->mask && fresh->finger == set->finger;
    for (intptr_t at = 0; is_same && at <= set->mask; at++)
        is_same = fresh->table[at].member == set->table[at].member;
    return Py_DecRef(&fresh->head), is_same;
}

Object *read_table(Object *unused, Object *value) {
    Set *set = (Set *)value;
    int is_usual = set->mask < MOST_COMPARED ? is_as_if_new(set) : 0;
    if (is_usual) return is_usual < 0 ? NULL : held(&_Py_NoneStruct);
    Object *slots = PyBytes_FromStringAndSize(NULL, set->mask + 1);
    if (!slots) return NULL;
    char *kinds = PyBytes_AsString(slots);
    for (intptr_t at = 0; at <= set->mask; at++) kinds[at] = kind_of(set->table[at]);
    return Py_BuildValue("Nn", slots, set->finger);
}

/* Leaves it empty, without letting go of its members. */
static void drop_table(Set *set) {
    if (set->table != set->small) PyMem_Free(set->table);
    memset(set->table = set->small, 0, sizeof set->small);
    set->fill = set->used = 0, set->mask = SMALL_SLOTS - 1;
}

static intptr_t count_of(const char *kinds, intptr_t slots, char kind) {
    intptr_t count = 0;
    while (slots--) count += kinds[slots] == kind;
    return count;
}

/* Fills an empty set, which takes over a reference to each member. Gives whether all can be found, or
 * -1 after an error. The first slot of the set `emptied` shows how Python marks a removal. */
static int fill(Set *set, Object *emptied, Members members, const char *kinds, intptr_t slots, intptr_t finger) {
    Slot *table = PyMem_Calloc(slots, sizeof(Slot));
    if (!table) return PyErr_NoMemory(), -1;
    for (intptr_t at = 0, next = 0; at < slots; at++) {
        if (kinds[at] == REMOVED) table[at] = ((Set *)emptied)->table[0];
        if (kinds[at] != MEMBER) continue;
        table[at].member = members.items[next++];
        if ((table[at].hash = PyObject_Hash(table[at].member)) == -1) return PyMem_Free(table), -1;
    }
    if (slots == SMALL_SLOTS) memcpy(set->small, table, sizeof set->small), PyMem_Free(table);
    else set->table = table;
    set->fill = slots - count_of(kinds, slots, EMPTY), set->used = members.count, set->mask = slots - 1;
    set->finger = finger;
    int is_found = 1;
    for (intptr_t at = 0; is_found > 0 && at < members.count; at++) is_found = PySet_Contains(set, members.items[at]);
    return is_found;
}

/* NULL after an error, or if its members hash otherwise here. */
Object *set_with_table(Object *emptied, Object *(*make)(Object *), Members members, const char *kinds, intptr_t slots, intptr_t finger) {
    Object *set = count_of(kinds, slots, MEMBER) == members.count ? make(NULL) : NULL;
    if (!set) return NULL;
    for (intptr_t at = 0; at < members.count; at++) Py_IncRef(members.items[at]);
    return fill((Set *)set, emptied, members, kinds, slots, finger) > 0 ? set : (Py_DecRef(set), NULL);
}

/* Of (a new set, a list of its members, slots, finger). Gives whether all can still be found. */
static Object *write_table(Object *emptied, Object *given) {
    Set *set = (Set *)item_of(given, 0);
    List *members = (List *)item_of(given, 1);
    const char *kinds = PyBytes_AsString(item_of(given, 2));
    intptr_t slots = length_of(item_of(given, 2)), finger = PyLong_AsSsize_t(item_of(given, 3));
    if (!kinds) return NULL;
    if (count_of(kinds, slots, MEMBER) != set->used || set->used != members->length) return PyBool_FromLong(1);
    drop_table(set); /* the new one takes over its references, which are to the same objects */
    int is_found = fill(set, emptied, (Members){members->items, members->length}, kinds, slots, finger);
    return is_found < 0 ? NULL : PyBool_FromLong(is_found);
}

static Object *list_or_ask(Object *hook, Object *set) {
    Object *members = PySequence_List(set);
    for (intptr_t at = 0; members && at < length_of(members); at++) {
        Object *each = item_of(members, at);
        if (!is_scalar(each) || each == &_Py_NoneStruct || each->type == PyFloat_Type)
            return Py_DecRef(members), PyObject_CallOneArg(hook, set);
    }
    return members;
}

EXPORT Method unless_stable = {"unless_stable", list_or_ask, ONE_ARGUMENT};
EXPORT Method table_of = {"table_of", read_table, ONE_ARGUMENT};
EXPORT Method lay_out = {"lay_out", write_table, ONE_ARGUMENT};
