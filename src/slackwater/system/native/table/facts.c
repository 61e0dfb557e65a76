/* The facts that most tasks have: a checksum, and the bytes of a small result. */
#include "packing.h"

enum { SPARE_BYTES = 8 << 20 };
typedef struct { uint32_t place, size; } Noted; /* comes before each fact in the History's `_facts` */

static void begin_fact(Packer *out, Result *result, int fact) {
    extend(out, sizeof(Noted));
    pack_list(out, 3), pack_int(out, fact), pack_int(out, result->key);
}

/* All batches' facts go in one place, which stays in the cache. */
static void end_fact(Packer *out, Any history, Result *result, int fact) {
    Any batch = result->task->batch;
    if (ADD(batch, fact_count, 1) == 1) {
        SET_INT(batch, place, length(GET(history, _changed)));
        append(GET(history, _changed), batch);
    }
    Noted noted = {INT(batch, place), out->size - sizeof noted};
    memcpy(out->bytes, &noted, sizeof noted), ADD(batch, fact_bytes, noted.size);
    Any facts = GET(history, _facts);
    i64 end = ADD(history, _fact_bytes, out->size);
    if (end > length(facts)) checked(PyByteArray_Resize(facts, 2 * end));
    memcpy(PyByteArray_AsString(facts) + end - out->size, out->bytes, out->size);
    if (fact == CHECKSUM) SET_INT(batch, made_in, INT(history, taken) + 1);
}

void note_number(Any history, Result *result, int fact, i64 value) {
    PACKER(out);
    begin_fact(out, result, fact), pack_int(out, value), end_fact(out, history, result, fact);
}

NATIVE(History__note, 3) {
    Result *result = as_result(args[0]);
    int fact = as_int(args[1]);
    PACKER(out);
    begin_fact(out, result, fact), pack_raw(out, text_of(args[2])), end_fact(out, self, result, fact);
    return None;
}

NATIVE(History__rows_of_facts, 0) {
    Any changed = GET(self, _changed), facts = GET(self, _facts), rows = new_list();
    char **ends = (char **)text_of(bytes_of((Text){NULL, length(changed) * sizeof(char *)})).bytes;
    for (ssize_t at = 0; at < length(changed); at++) {
        SCOPE;
        Any batch = item(changed, at), row = bytes_of((Text){NULL, 5 + INT(batch, fact_bytes)});
        Packer out = {text_of(row).bytes, 0, 5};
        pack(&out, 0xdd, INT(batch, fact_count), 4), ends[at] = out.bytes + out.size;
        append(rows, row), SET_INT(batch, fact_count, 0), SET_INT(batch, fact_bytes, 0);
    }
    Noted noted;
    for (char *at = PyByteArray_AsString(facts), *end = at + INT(self, _fact_bytes); at < end; at += noted.size) {
        memcpy(&noted, at, sizeof noted), at += sizeof noted;
        memcpy(ends[noted.place], at, noted.size), ends[noted.place] += noted.size;
    }
    SET_INT(self, _fact_bytes, 0), checked(PyByteArray_Resize(facts, MIN(length(facts), (ssize_t)SPARE_BYTES)));
    return rows;
}

static void apply_checksum(Any cluster, Result *result, i64 checksum) {
    Task *task = result->task;
    if (result == task->result && !checksum != !result->checksum) {
        Any job = job_of(task), counted = GET(job, finished_once);
        if (checksum) {
            Any steps = take_key(counted, task->key);
            ADD(job, finished, task->steps - (steps ? as_int(steps) : 0));
        } else
            put(counted, integer(task->key), integer(task->steps));
    }
    result->checksum = checksum;
    if (result->kept && !result->ready) store(&result->data, None);
    result->kept = false; /* those were another generation's bytes */
    if (checksum)
        task->made = true;
    else
        take_key(GET(cluster, meanings), result->key), take_key(GET(cluster, progress), result->key);
}

NATIVE(_apply_checksum, 3) { return apply_checksum(args[0], as_result(args[1]), as_int(args[2])), None; }

static void charge(Any batch, i64 size) {
    Any user = GET(batch, user);
    ADD(batch, kept, size), ADD(user, stored, size), ADD(user, retained, size);
}

NATIVE(_charge, 2) { return charge(args[0], as_int(args[1])), None; }

static void apply_kept(Result *result, Any data) {
    result->kept = true, result->size = length(data), store(&result->data, data);
    charge(result->task->batch, result->size);
}

NATIVE(_apply_kept, 2) { return apply_kept(as_result(args[0]), args[1]), None; }

bool is_worth_shelving(Any cluster, Result *result) {
    return result->data != None && result->size >= WHOLE(TUNING, LEAST_SHELVED_BYTES) &&
           !result->holds && length(GET(cluster, tasks)) > WHOLE(TUNING, SHELVING_TASKS);
}

void record_checksum(Any cluster, Result *result, i64 checksum) {
    note_number(GET(cluster, history), result, CHECKSUM, checksum);
    apply_checksum(cluster, result, checksum);
}

void record_kept(Any cluster, Result *result, Any data) {
    PACKER(out);
    begin_fact(out, result, KEPT), pack_bytes(out, text_of(data));
    end_fact(out, GET(cluster, history), result, KEPT);
    apply_kept(result, data);
}

void deliver(Any cluster, Result *result) {
    Any history = GET(cluster, history), options = result->task->options;
    if (result->delivered || (options != None && IS(options, incidental))) return;
    note_number(history, result, DELIVERED, 1);
    result->delivered = INT(history, taken) + 1;
}

NATIVE(Facts_deliver, 1) { return deliver(GET(self, _cluster), as_result(args[0])), None; }

NATIVE(Holds_apply_all, 1) {
    Any cluster = GET(self, _cluster), rows = args[0];
    for (ssize_t at = 0; at < length(rows); at++) {
        SCOPE;
        Any row = pin(item(rows, at)), fact = item(row, 0), value = item(row, 2);
        Result *result = find_result(cluster, item(row, 1));
        if (!result) continue;
        if (as_int(fact) == CHECKSUM && type_of(value) == &PyLong_Type)
            apply_checksum(cluster, result, as_int(value));
        else if (as_int(fact) == KEPT && type_of(value) == &PyBytes_Type) {
            apply_kept(result, value);
            if (is_worth_shelving(cluster, result)) store(&result->data, None);
        } else
            CALL(self, apply, pin(result), fact, value);
    }
    return None;
}
