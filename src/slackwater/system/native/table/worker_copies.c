/* A worker's copies and their space: the steps of core/worker that every task takes. */
#include "worker.h"

/* --- extents._Gaps */

static ssize_t place_by_size(Any gaps, i64 size, i64 start) {
    ssize_t low = 0;
    for (ssize_t high = length(gaps); low < high;) {
        Any gap = item(gaps, (low + high) / 2);
        i64 its = as_int(item(gap, 0));
        if (its < size || (its == size && as_int(item(gap, 1)) < start)) low = (low + high) / 2 + 1;
        else high = (low + high) / 2;
    }
    return low;
}

static i64 remove_gap(Any self, Any start) {
    i64 size = as_int(present(take(GET(self, _size_at), start)));
    take(GET(self, _start_before), integer(as_int(start) + size));
    Any gaps = GET(self, _by_size);
    checked(PySequence_DelItem(gaps, place_by_size(gaps, size, as_int(start))));
    ADD(self, total, -size);
    return size;
}

static void add_gap(Any self, i64 start, i64 size) {
    Any before = find(GET(self, _start_before), integer(start)), end = integer(start + size);
    if (before) start = as_int(before), size += remove_gap(self, pin(before));
    if (find(GET(self, _size_at), end)) size += remove_gap(self, end);
    Any gaps = GET(self, _by_size), first = integer(start), whole = integer(size);
    put(GET(self, _size_at), first, whole);
    put(GET(self, _start_before), integer(start + size), first);
    checked(PyList_Insert(gaps, place_by_size(gaps, size, start), TUPLE(whole, first)));
    ADD(self, total, size);
}

NATIVE(_Gaps__remove, 1) { return integer(remove_gap(self, args[0])); }
NATIVE(_Gaps_add, 2) { return add_gap(self, as_int(args[0]), as_int(args[1])), None; }

NATIVE(_Gaps_take, 1) {
    Any gaps = GET(self, _by_size);
    i64 size = as_int(args[0]);
    ssize_t at = place_by_size(gaps, size, 0);
    if (at == length(gaps)) return None;
    Any start = pin(item(item(gaps, at), 1));
    i64 rest = remove_gap(self, start) - size;
    if (rest) add_gap(self, as_int(start) + size, rest);
    return start;
}

/* --- Eviction */

static void discard(Any eviction, Any copy) {
    Any shares = GET(eviction, _shares), key = GET(copy, key);
    Any owner = integer(as_int(key) >> WHOLE("protocol.base", COUNTER_BITS)), share = find(shares, owner);
    if (!share) return;
    if (find(GET(share, copies), key) == copy) {
        Any orders[] = {GET(share, copies), GET(share, written), GET(share, others)};
        for (int at = 0; at < 3; at++)
            if (find(orders[at], key)) checked(PyObject_DelItem(orders[at], key));
        ADD(share, size, -INT(copy, size));
        if (!length(orders[0])) take(shares, owner);
    } else if (INT(copy, offset) < 0 && INT(copy, disk) >= 0 && INT(copy, number))
        CALL(eviction, _is_missed, share, copy);
}

NATIVE(Eviction_discard, 1) { return discard(self, args[0]), None; }

/* --- Ledger */

static void charge(Any ledger, i64 heap, i64 allowances) {
    Any arena = GET(ledger, arena);
    i64 promised = ADD(ledger, heap, heap) + ADD(ledger, allowances, allowances) + INT(ledger, overhead);
    i64 warm = heap + allowances > 0 ? INT(GET(arena, _warm), total) : 0;
    if (warm && (promised + INT(arena, used) + warm > INT(ledger, cap) || IS(ledger, may_fragment)))
        CALL(ledger, settle);
}

NATIVE(Ledger__charge, 2) { return charge(self, as_int(args[0]), as_int(args[1])), None; }

/* --- Holdings and Store */

static void charge_heap(Any store, Any copy, int sign) {
    Any data = GET(copy, data);
    i64 size = WHOLE(HOLDINGS, COPY_BOOKKEEPING) + (data == None ? 0 : length(data));
    charge(GET(store, ledger), sign * size, 0);
}

static void claim(Any store, Any copy) {
    if (PyDict_Size(GET(store, unclaimed))) CALL(GET(store, unclaimed), discard, copy);
}

static bool holds(Any store, Any copy) { return find(GET(store, copies), GET(copy, key)) == copy; }

void release_copy(Any store, Any copy) {
    if (INT(copy, offset) >= 0) CALL(GET(GET(store, ledger), arena), free, GET(copy, offset), GET(copy, size));
    if (INT(copy, disk) >= 0 || INT(copy, packed_size) || IS(copy, disk_damaged)) CALL(store, free_disk, copy);
    SET_INT(copy, offset, -1), SET(copy, ready, False);
}

static void delete_copy(Any store, Any copy) {
    SET_INT(copy, number, 0);
    bool was_held = holds(store, copy);
    if (was_held) {
        take(GET(store, copies), GET(copy, key));
        ADD(store, stored, -INT(copy, size));
        if (INT(copy, displaced_from)) CALL(store, _forget_alias, copy);
        discard(GET(store, eviction), copy), claim(store, copy);
        charge_heap(store, copy, -1);
        if (find(GET(store, uses), GET(copy, key))) ADD(store, losses, 1);
    }
    if (INT(copy, busy)) CALL(store, _call_off, copy, boolean(was_held));
    if (!INT(copy, pins) && !INT(copy, busy)) release_copy(store, copy);
}

static void rest(Any store, Any copy, bool used) {
    pin(copy);
    if (IS(copy, disk_damaged) && !INT(copy, pins)) CALL(store, free_disk, copy);
    bool is_wanted = find(GET(store, uses), GET(copy, key));
    if (INT(copy, busy) == LOCATING && !IS(copy, asked_for) && !is_wanted) delete_copy(store, copy);
    else if (INT(copy, pins) || INT(copy, busy)) return;
    else if (!holds(store, copy)) release_copy(store, copy);
    else if (is_wanted) return;
    else if (!INT(copy, number)) {
        if (!find(GET(store, unclaimed), copy)) return delete_copy(store, copy);
        if (INT(copy, disk) >= 0 && INT(copy, offset) >= 0) CALL(store, unload, copy);
        CALL(GET(store, unclaimed), add, copy);
    } else if (INT(copy, offset) >= 0) {
        if (used) SET(copy, touched, GET(store, now));
        CALL(GET(store, eviction), add, copy);
    }
}

void unpin_copy(Any store, Any copy, bool used) {
    if (!ADD(copy, pins, -1)) rest(store, copy, used);
}

NATIVE(Holdings_has, 1) { return boolean(holds(self, args[0])); }
NATIVE(Holdings_release, 1) { return release_copy(self, args[0]), None; }
NATIVE(Holdings_delete, 1) { return delete_copy(self, args[0]), None; }
NATIVE(Holdings__rest, 2) { return rest(self, args[0], truth(args[1])), None; }
NATIVE(Store__unpin, 2) { return unpin_copy(self, args[0], truth(args[1])), None; }

NATIVE(Holdings_insert, 1) {
    Any copy = args[0], old = find(GET(self, copies), GET(copy, key));
    if (old) CALL(self, _replace, pin(old), copy);
    put(GET(self, copies), GET(copy, key), copy);
    ADD(self, stored, INT(copy, size));
    return charge_heap(self, copy, 1), None;
}

NATIVE(Holdings_number, 1) {
    claim(self, args[0]);
    return SET_INT(args[0], number, ADD(self, last_number, 1)), None;
}

NATIVE(Store_use, 1) {
    Any wanted = args[0], key = GET(wanted, key), count = find(GET(self, uses), key);
    put(GET(self, uses), key, integer(count ? as_int(count) + 1 : 1));
    Any copy = find(GET(self, copies), key);
    if (!copy) return True;
    if (!are_equal(GET(pin(copy), checksum), GET(wanted, checksum)))
        return INT(copy, number) ? False : (CALL(self, make_way, copy), True);
    discard(GET(self, eviction), copy);
    if (IS(wanted, hot)) SET(copy, hot, True);
    SET(copy, is_new, False);
    /* It was struck from the record, but is needed again before it went. */
    if (!INT(copy, number) && !IS(copy, assembled) && INT(copy, busy) < LOCATING) CALL(self, announce, copy);
    return True;
}

NATIVE(Store_unuse, 1) {
    Any key = args[0], uses = GET(self, uses);
    i64 count = as_int(present(find(uses, key))) - 1;
    if (count > 0) return put(uses, key, integer(count)), None;
    take(uses, key);
    Any copy = find(GET(self, copies), key);
    if (copy) rest(self, copy, true);
    return None;
}

NATIVE(Store_free, 2) {
    Any key = args[0], copy = find(GET(self, copies), key), others = find(GET(self, displaced), key);
    if (others) EACH(each, others) if (are_equal(GET(each, number), args[1])) {
        copy = each;
        break;
    }
    if (!copy || !are_equal(GET(pin(copy), number), args[1])) return None;
    SET_INT(copy, number, 0);
    if (INT(copy, busy) == OFFERED) CALL(self, end_offer, copy);
    if (IS(copy, recorded_by)) discard(GET(self, eviction), copy), CALL(GET(self, unclaimed), add, copy);
    rest(self, copy, true);
    if (others && find(GET(self, displaced), key)) CALL(self, reinstate, key);
    return None;
}
