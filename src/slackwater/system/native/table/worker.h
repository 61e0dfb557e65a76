/* What worker_copies.c and worker_tasks.c share. They use the bridge, but none of the table. */
#include "bridge.h"

#pragma GCC visibility push(default)
int PyObject_DelItem(Any, Any), PySequence_DelItem(Any, ssize_t);
#pragma GCC visibility pop

#define HOLDINGS "core.worker.holdings"
enum { OFFERED = 1, LOCATING = 4 }; /* of effects.Busy */

#define EACH(each, list)                             \
    for (ssize_t i_ = 0, once_ = 1; once_; once_ = 0) \
        for (Any list_ = pin(list), each; i_ < length(list_) && (each = item(list_, i_)); i_++)

static inline Any present(Any found) {
    if (!found) throw(PyExc_KeyError, "a worker lacks a record that it must have");
    return found;
}

static inline bool are_equal(Any one, Any other) { return checked(PyObject_RichCompareBool(one, other, PY_EQ)); }

void release_copy(Any store, Any copy), unpin_copy(Any store, Any copy, bool used);
