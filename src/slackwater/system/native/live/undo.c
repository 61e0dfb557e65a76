/* Compares dicts and lists with a list of what they held, and puts it back: see live/undoing.py. */
#include "live.h"

extern int PyDict_SetItem(Object *, Object *, Object *), PyList_SetItem(List *, intptr_t, Object *);
extern void Py_IncRef(Object *);

/* `ends` gets where each container's items end, after a first 0. A dict's are keys and values. */
EXPORT int undo_note_items(List *containers, List *items, int64_t *ends) {
    for (intptr_t i = 0; i < containers->length; ends[++i] = items->length) {
        Object *each = containers->items[i], *key, *value;
        if (PyType_GetFlags(each->type) & IS_DICT) {
            for (intptr_t at = 0; PyDict_Next(each, &at, &key, &value);)
                if (PyList_Append(items, key) || PyList_Append(items, value)) return -1;
        } else
            for (intptr_t at = 0; at < ((List *)each)->length; at++)
                if (PyList_Append(items, ((List *)each)->items[at])) return -1;
    }
    return 0;
}

/* Each returns how many items at its start are as noted, or -1 with an exception set. */
static int64_t match_dict(Object *dict, Object **noted, int64_t count, int mends) {
    Object *key, *value;
    int64_t same = 0;
    for (intptr_t at = 0; same < count && PyDict_Next(dict, &at, &key, &value); same += 2) {
        if (key != noted[same] || (value != noted[same + 1] && !mends)) break;
        if (value != noted[same + 1] && PyDict_SetItem(dict, key, noted[same + 1])) return -1;
    }
    return same;
}

static int64_t match_list(List *list, Object **noted, int64_t count, int mends) {
    int64_t same = 0;
    for (; same < count && same < list->length; same++) {
        if (list->items[same] == noted[same]) continue;
        if (!mends) break;
        Py_IncRef(noted[same]), PyList_SetItem(list, same, noted[same]);
    }
    return same;
}

/* If it `mends`, replaced items are put back first. Those that were added or removed are left. */
EXPORT int64_t undo_match(Object *container, List *items, int64_t start, int64_t end, int mends) {
    if (PyType_GetFlags(container->type) & IS_DICT)
        return match_dict(container, items->items + start, end - start, mends);
    return match_list((List *)container, items->items + start, end - start, mends);
}

/* The first container from `at` on that has changed, or -1. */
EXPORT int64_t undo_find_changed(List *containers, List *items, int64_t *ends, int64_t at) {
    for (; at < containers->length; at++) {
        Object *each = containers->items[at];
        int64_t length = ((List *)each)->length; /* a dict's is in the same place */
        if (PyType_GetFlags(each->type) & IS_DICT) length *= 2;
        if (length != ends[at + 1] - ends[at]) return at;
        if (length != undo_match(each, items, ends[at], ends[at + 1], 0)) return at;
    }
    return -1;
}

EXPORT void undo_note_references(List *objects, int64_t *counts) {
    for (intptr_t i = 0; i < objects->length; i++) counts[i] = objects->items[i]->references;
}

EXPORT int undo_has_new_references(List *objects, int64_t *counts) {
    for (intptr_t i = 0; i < objects->length; i++)
        if (objects->items[i]->references > counts[i]) return 1;
    return 0;
}
