/* Adds up the slot time that workers report. With many users, there is an entry for each task. */
#include "table.h"

#define ADD_UP(name) if (REAL(each, name)) SET_REAL(total, name, REAL(total, name) + REAL(each, name))

NATIVE(Accounts_spent, 2) {
    Any groups = GET(args[1], groups), unbooked = GET(self, _unbooked);
    double now = REAL(GET(self, _cluster), now);
    for (ssize_t at = 0; at < length(groups); at++) {
        SCOPE;
        Any each = item(groups, at), total = find(unbooked, GET(each, group));
        double began = now - REAL(each, began), ended = now - REAL(each, ended);
        bool is_first = !total;
        if (is_first) put(unbooked, GET(each, group), total = CALL(each, __copy__));
        if (is_first || began < REAL(total, began)) SET_REAL(total, began, began);
        if (is_first || ended > REAL(total, ended)) SET_REAL(total, ended, ended);
        if (is_first) continue;
        ADD_UP(running);
        ADD_UP(memory);
        ADD_UP(disk);
        ADD_UP(copies);
        ADD_UP(starting);
    }
    return None;
}
