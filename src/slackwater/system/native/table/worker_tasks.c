/* A worker's tasks, from one card to the next: the steps of core/worker that every task takes. */
#include "worker.h"

#define LIMITS "config.limits"
#define OWN_TASKS "core.worker.records"
#define SLOTS "protocol.slots"

/* --- records.Task */

NATIVE(Task__weigh, 0) {
    Any run = GET(self, run);
    i64 placed = WHOLE(OWN_TASKS, PLACED_BYTES), cold = 0, size = WHOLE(OWN_TASKS, ORDER_BYTES);
    size += length(GET(run, payload)) + length(GET(run, progress)) + length(GET(run, own_files));
    bool is_plain = !(IS(run, sets_up) || INT(run, bulk) || IS(run, outline) || IS(self, stepwise));
    EACH(each, GET(run, inputs)) {
        if (GET(each, data) != None) {
            size += placed + length(GET(each, data));
            continue;
        }
        i64 its = INT(each, size);
        size += placed + (its <= WHOLE(LIMITS, INLINE_BYTES) ? its : 0);
        is_plain &= !IS(each, stays);
        if (!IS(each, hot)) cold += its;
        bool is_popular = IS(each, hot) || IS(each, single);
        if (is_popular && its >= WHOLE("protocol.live", LARGE_VALUE) && !IS(run, sets_up))
            append(GET(self, reused), each);
    }
    if (IS(run, logs)) EACH_ENTRY(name, level, GET(run, logs)) size += placed + 4 * length(name);
    SET_INT(self, cold_bytes, cold);
    return SET(self, fits_card, boolean(is_plain && size <= WHOLE(LIMITS, CARD_BYTES))), None;
}

/* Whether an input is mapped from the arena, and not copied. */
static bool shares(Any task, Any input) {
    if (IS(task, copies_inputs) || IS(task, from_disk)) return false;
    bool is_eager = IS(input, hot) || IS(task, is_crowded);
    return INT(input, size) >= (is_eager ? WHOLE(OWN_TASKS, SHARED_IF_HOT) : WHOLE(LIMITS, ALWAYS_SHARED));
}

NATIVE(Task_shares, 1) { return boolean(shares(self, args[0])); }

NATIVE(Task_expected_growth, 0) {
    i64 size = INT(GET(self, run), bulk) + INT(GET(self, run), size_hint);
    if (!IS(self, stepwise)) EACH(each, GET(self, stored)) if (!shares(self, each)) size += INT(each, size);
    return integer(MAX(size, INT(self, scratch)));
}

NATIVE(Task_has_inputs, 1) {
    Any awaited = GET(self, awaited), copies = GET(args[0], copies);
    for (ssize_t at = length(awaited); at--;) {
        if (!IS(present(find(copies, GET(item(awaited, at), key))), ready)) return False;
        checked(PySequence_DelItem(awaited, at));
    }
    return True;
}

NATIVE(_not_in_memory, 2) {
    Any awaited = new_list();
    EACH(each, args[1]) {
        Any copy = find(GET(args[0], copies), GET(each, key));
        if (copy && !are_equal(GET(copy, checksum), GET(each, checksum))) return None;
        if (!copy || !IS(copy, ready)) append(awaited, each);
    }
    return awaited;
}

/* --- Slots */

NATIVE(Slots__pin, 4) {
    Any pinned = args[0], task = args[1], all = new_list(), copies = GET(GET(self, _store), copies);
    bool may_be_loaded = length(GET(task, loaded)) && !truth(args[3]);
    EACH(each, args[2]) {
        SCOPE;
        Any key = GET(each, key), data = GET(each, data);
        Any placed = APPLY(FROM(SLOTS, Placed), key, GET(each, checksum), GET(each, size), integer(0), data);
        append(all, placed);
        if (data != None) continue;
        if (may_be_loaded && has(GET(task, loaded), key)) {
            SET(placed, is_absent, True);
            continue;
        }
        Any copy = present(find(copies, key));
        SET(placed, data, GET(copy, data));
        if (IS(task, from_disk)) { /* not pinned, as the process checks what it reads */
            SET(placed, offset, GET(copy, disk)), SET(placed, on_disk, True);
            continue;
        }
        ADD(copy, pins, 1), append(pinned, copy);
        SET(placed, offset, GET(copy, offset)), SET(placed, hot, GET(each, hot));
        SET(placed, shared, boolean(shares(task, each)));
    }
    return all;
}

NATIVE(_mark_kept, 3) {
    Any task = args[0], inputs = GET(GET(task, run), inputs), keys = args[2];
    for (ssize_t at = MIN(length(inputs), length(args[1])); at--;) {
        Any each = item(inputs, at), placed = item(args[1], at);
        bool is_value = has(keys, GET(each, key));
        if (IS(each, hot) || IS(each, single)) {
            i64 size = INT(each, size);
            bool is_modest = size < WHOLE("protocol.live", LARGE_VALUE) && !IS(task, from_disk) &&
                             size >= WHOLE("protocol.live", COSTLY_BYTES);
            SET(placed, keep, boolean(is_modest || is_value));
        } else if (is_value) SET(placed, keep, True), SET(placed, is_partition, True);
    }
    return None;
}

static void unpin_all(Any slots, Any slot) {
    EACH(copy, GET(slot, pinned)) {
        SCOPE;
        unpin_copy(GET(slots, _store), copy, true);
    }
    SET(slot, pinned, new_list());
}

static void drop_output(Any slots, Any slot) {
    if (GET(slot, output) == None) return;
    release_copy(GET(slots, _store), pin(GET(slot, output)));
    SET(slot, output, None);
}

NATIVE(Slots_unpin, 1) { return unpin_all(self, args[0]), None; }
NATIVE(Slots_drop_output, 1) { return drop_output(self, args[0]), None; }

NATIVE(Slots__let_go, 1) {
    Any slot = args[0];
    if (length(GET(slot, pinned))) unpin_all(self, slot);
    drop_output(self, slot);
    if (INT(slot, card)) append(GET(self, spare_cards), GET(slot, card)), SET_INT(slot, card, 0);
    return None;
}

static void begin(Any slots, Any slot, Any task, i64 expected) {
    CALL(GET(slots, queue), remove, task);
    SET(slot, task, task), SET(slot, started, GET(GET(slots, _store), now));
    SET(slot, base, GET(slot, held)), SET_INT(slot, peak, 0);
    SET_INT(slot, expected, INT(slot, held) + expected);
    SET(slot, denied, False), SET(slot, left_behind, GET(slot, growth));
    SET_REAL(slot, counted_at, -__builtin_inf()), SET(slot, stuck_since, None);
    SET(task, waiting_since, None), SET_INT(task, losses_when_staged, -1), SET(task, has_begun, True);
}

NATIVE(Slots_begin, 3) { return begin(self, args[0], args[1], as_int(args[2])), None; }

NATIVE(Account_note_gain, 0) {
    i64 gain = INT(self, held) - INT(self, base);
    i64 first = as_int(item(GET(self, caches), 0)), second = as_int(item(GET(self, caches), 1));
    if (gain > second) SET(self, caches, TUPLE(integer(MAX(first, gain)), integer(MIN(first, gain))));
    SET_INT(self, leak, MAX(INT(self, leak) + MIN(gain, second), 0));
    return SET(self, base, GET(self, held)), None;
}

/* --- Board */

static Any take_card(Any board, Any task) {
    Any card = pin(GET(task, card));
    SET(task, card, None);
    present(take(GET(board, offered), GET(card, number)));
    ADD(board, size, -INT(card, size));
    return card;
}

NATIVE(Board__take, 1) { return take_card(self, args[0]); }

NATIVE(Board__follow, 1) {
    Any slots = GET(self, _slots), finish = GET(self, _finish), processes = GET(GET(slots, tree), by_index);
    EACH(step, args[0]) {
        SCOPE;
        Any slot = pin(present(find(processes, GET(step, slot)))), outcome = GET(step, outcome);
        Any task = pin(present(find(GET(self, offered), GET(step, card))));
        /* It goes on with the allowance that it has. */
        i64 size = MIN(as_int(item(outcome, 1)) + WHOLE("protocol.memory", SPARE), INT(slot, allowance));
        i64 free_heap = MIN(as_int(item(outcome, 3)), size);
        SET_INT(slot, free_heap, free_heap), SET_INT(slot, held, size - free_heap);
        SET_INT(slot, peak, MAX(as_int(item(outcome, 2)), INT(slot, peak)));
        APPLY(finish, slot, item(outcome, 0), True);
        Any card = take_card(self, task);
        begin(slots, slot, task, INT(card, expected));
        SET(slot, card, GET(card, number)), SET(slot, pinned, GET(card, pinned));
        SET(slot, output, GET(card, output));
        if (length(GET(task, reused))) CALL(GET(slots, sharing), place, slot, task, new_list());
        ADD(self, steps, 1);
    }
    return None;
}
