/* The facts that most tasks have: a checksum, and the bytes of a small result. */
#include <string.h>

#include "table.h"

enum { CHECKSUM = 0, WAS_DELIVERED = 5, KEPT = 22 }; /* as in Fact, and in state folders */

/* MessagePack's tags. */
enum { TRIPLE = 0x93, BIN_8 = 0xc4, BIN_32 = 0xc6, INT_64 = 0xd3, LONGEST_INT = 9 };

static int pack(char *out, int tag, uint64_t value, int bytes) {
    out[0] = tag;
    for (int at = 1; at <= bytes; at++) out[at] = value >> 8 * (bytes - at);
    return 1 + bytes;
}

static int pack_int(char *out, i64 value) {
    return 0 <= value && value < 128 ? pack(out, value, 0, 0) : pack(out, INT_64, value, 8);
}

/* Adds a fact to its batch's next row. Its value is packed already, in two parts. */
static void note(Any history, Result *result, int fact, Text start, Text rest) {
    Any batch = result->task->batch, row = GET(batch, facts);
    if (type_of(row) != &PyByteArray_Type) throw(PyExc_TypeError, "not a bytearray");
    char head[1 + 2 * LONGEST_INT] = {(char)TRIPLE};
    ssize_t size = 1 + pack_int(head + 1, fact), used = length(row);
    size += pack_int(head + size, result->key);
    checked(PyByteArray_Resize(row, used + size + start.size + rest.size));
    char *out = PyByteArray_AsString(row) + used;
    memcpy(out, head, size), memcpy(out + size, start.bytes, start.size);
    memcpy(out + size + start.size, rest.bytes, rest.size);
    if (ADD(batch, fact_count, 1) == 1) append(GET(history, _changed), batch);
    if (fact == CHECKSUM) SET_INT(batch, made_in, INT(history, taken) + 1);
}

static void note_number(Any history, Result *result, int fact, i64 value) {
    char packed[LONGEST_INT];
    note(history, result, fact, (Text){packed, pack_int(packed, value)}, (Text){"", 0});
}

NATIVE(History__note, 3) {
    return note(self, as_result(args[0]), as_int(args[1]), text_of(args[2]), (Text){"", 0}), None;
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

void record_checksum(Any cluster, Result *result, i64 checksum) {
    note_number(GET(cluster, history), result, CHECKSUM, checksum);
    apply_checksum(cluster, result, checksum);
}

void record_kept(Any cluster, Result *result, Any data) {
    Text text = text_of(data);
    char head[LONGEST_INT];
    int size = text.size < 256 ? pack(head, BIN_8, text.size, 1) : pack(head, BIN_32, text.size, 4);
    note(GET(cluster, history), result, KEPT, (Text){head, size}, text);
    apply_kept(result, data);
}

void deliver(Any cluster, Result *result) {
    Any history = GET(cluster, history), options = result->task->options;
    if (result->delivered || (options != None && IS(options, incidental))) return;
    note_number(history, result, WAS_DELIVERED, 1);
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
        else if (as_int(fact) == KEPT && type_of(value) == &PyBytes_Type)
            apply_kept(result, value);
        else
            CALL(self, apply, pin(result), fact, value);
    }
    return None;
}
