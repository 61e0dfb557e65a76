/* Writes records. Each function gives 0 after an error, or if the value must be left to pickle. */
#include "records.h"

#include <string.h>

#define DEEPEST 200
#define LONG_TEXT 65536 /* which pickle need not copy */
#define OPEN 1 /* in the table, beside twice its offset: it will exist only once its parts do */

extern Object *PyByteArray_FromStringAndSize(const char *, intptr_t);
extern int PyByteArray_Resize(Object *, intptr_t);
extern char *PyByteArray_AsString(Object *);
extern Object *PySequence_List(Object *);

typedef struct { Object *array; char *bytes; intptr_t size, room; } Buffer;
typedef struct {
    Object *kinds, *learn; /* by type: None, or its tag and what gives its arguments */
    Object *pickled;
    Object *written; /* the objects that may be in those too */
    Buffer data, offsets; /* and where each of them begins */
    Table met; /* those that may recur */
    intptr_t count, depth;
    int is_in_call; /* whose arguments have just been made */
} Writer;

static int put(Writer *, Object *, int text_tag);

static inline int reserve(Buffer *buffer, intptr_t size) {
    if (buffer->size + size <= buffer->room) return 1;
    intptr_t room = (buffer->size + size) * 5 / 4 + 256;
    if (PyByteArray_Resize(buffer->array, room)) return 0;
    return buffer->bytes = PyByteArray_AsString(buffer->array), buffer->room = room, 1;
}

static inline int put_bytes(Buffer *buffer, const void *bytes, intptr_t size) {
    if (!reserve(buffer, size)) return 0;
    return memcpy(buffer->bytes + buffer->size, bytes, size), buffer->size += size, 1;
}

static inline int put_number(Buffer *data, uint64_t number) {
    if (!reserve(data, 10)) return 0;
    char *at = data->bytes + data->size;
    for (; number > 0x7F; number >>= 7) *at++ = number | 0x80;
    return *at++ = number, data->size = at - data->bytes, 1;
}

static inline int put_head(Writer *writer, char tag, uint64_t number) {
    return put_bytes(&writer->data, &tag, 1) && put_number(&writer->data, number);
}

/* A part is held meanwhile, as the Python that is called may change what it was found in. */
static inline int put_part(Writer *writer, Object *part, int text_tag) {
    int is_done = put(writer, held(part), text_tag);
    return Py_DecRef(part), is_done;
}

static int put_items(Writer *writer, Object *items, intptr_t count) {
    for (intptr_t at = 0; at < count; at++)
        if (length_of(items) != count || !put_part(writer, item_of(items, at), TEXT)) return 0;
    return 1;
}

/* A part with one reference recurs if its holder is written twice: an instance's dict that something
 * else holds too, or the names that a class's instances share. So those are held once more. */
static int put_entries(Writer *writer, Object *dict, intptr_t count, int key_tag) {
    Object *key, *entry;
    int is_shared = dict->references > 2;
    for (intptr_t next = 0; PyDict_Next(dict, &next, &key, &entry); count--) {
        Py_IncRef(key), Py_IncRef(entry);
        int is_done = (is_shared || key_tag == NAME ? put_part : put)(writer, key, key_tag) &&
                      (is_shared ? put_part : put)(writer, entry, TEXT);
        if (Py_DecRef(key), Py_DecRef(entry), !is_done) return 0;
    }
    return !count;
}

static int put_pickled(Writer *writer, Object *value) {
    return writer->count--, put_head(writer, PICKLED, 0) && !PyList_Append(writer->pickled, value);
}

static int put_table(Buffer *data, Object *table) {
    if (table == &_Py_NoneStruct) return put_number(data, 0);
    Object *slots = item_of(table, 0);
    return put_number(data, length_of(slots)) &&
           put_bytes(data, PyBytes_AsString(slots), length_of(slots)) &&
           put_number(data, PyLong_AsSsize_t(item_of(table, 1)));
}

/* Only if its members hash alike in every worker. */
static int put_set(Writer *writer, Object *set) {
    Object *members = PySequence_List(set), *table = NULL;
    if (!members) return 0;
    intptr_t count = length_of(members), stable = 0;
    for (Object *each; stable < count; stable++)
        if (!is_scalar(each = item_of(members, stable)) || each == &_Py_NoneStruct || is_nan(each)) break;
    int is_done = stable < count ? put_pickled(writer, set)
                                 : (table = read_table(NULL, set)) &&
                                       put_head(writer, set->type == PySet_Type ? SET : FROZENSET, count) &&
                                       put_items(writer, members, count) && put_table(&writer->data, table);
    return Py_DecRef(members), Py_DecRef(table), is_done;
}

static int put_with_class(Writer *writer, Object *value, int tag, Object *arguments_of) {
    Object *parts = tag == INSTANCE      ? PyObject_GenericGetDict(value, NULL)
                    : tag == NAMED_TUPLE ? held(value)
                                         : PyObject_CallOneArg(arguments_of, value);
    if (!parts) return 0;
    Object *items = tag >= CALL ? item_of(parts, 1) : parts;
    intptr_t count = length_of(items);
    writer->is_in_call = tag == CALL;
    int is_done = put_head(writer, tag, count) && put_part(writer, value->type, TEXT) &&
                  (tag == INSTANCE ? put_entries(writer, items, count, NAME) : put_items(writer, items, count));
    Py_DecRef(parts), writer->is_in_call = 0;
    if (!is_done || tag != MAPPING) return is_done;
    return put_number(&writer->data, count = length_of(value)) && put_entries(writer, value, count, TEXT);
}

/* -1 after an error. `kind` is borrowed from `kinds`, to which `learn` adds. */
static int tag_of(Writer *writer, void *type, Object **kind) {
    if (type == PyUnicode_Type) return TEXT;
    if (type == PyTuple_Type) return TUPLE;
    if (type == PyDict_Type) return DICT;
    if (type == PyList_Type) return LIST;
    if (type == PyBytes_Type) return BYTES;
    if (type == PySet_Type || type == PyFrozenSet_Type) return SET;
    if (!(*kind = PyDict_GetItem(writer->kinds, type))) {
        if (!(*kind = PyObject_CallOneArg(writer->learn, type))) return -1;
        Py_DecRef(*kind);
    }
    return *kind == &_Py_NoneStruct ? PICKLED : PyLong_AsSsize_t(item_of(*kind, 0));
}

static int put_new(Writer *writer, Object *value, int tag, Object *kind) {
    if (tag == PICKLED) return put_pickled(writer, value);
    if (tag == SET) return put_set(writer, value);
    if (tag >= INSTANCE) return put_with_class(writer, value, tag, item_of(kind, 1));
    intptr_t size = length_of(value);
    if (tag == DICT) return put_head(writer, tag, size) && put_entries(writer, value, size, TEXT);
    if (tag >= TUPLE) return put_head(writer, tag, size) && put_items(writer, value, size);
    if (size >= LONG_TEXT) return put_pickled(writer, value);
    const char *bytes = tag == BYTES ? PyBytes_AsString(value) : PyUnicode_AsUTF8AndSize(value, &size);
    if (!bytes) return has_surrogate() && put_pickled(writer, value);
    return put_head(writer, tag, size) && put_bytes(&writer->data, bytes, size);
}

/* The count of references only saves a look in the table. The bytes don't depend on it. */
static int put(Writer *writer, Object *value, int text_tag) {
    writer->count++;
    if (value->type == PyLong_Type) {
        int overflow;
        int64_t number = PyLong_AsLongLongAndOverflow(value, &overflow);
        return overflow ? put_pickled(writer, value) : put_head(writer, INT, (uint64_t)number << 1 ^ number >> 63);
    }
    if (value->type == PyFloat_Type && !is_nan(value))
        return put_bytes(&writer->data, &(char){FLOAT}, 1) && put_bytes(&writer->data, &((Float *)value)->number, 8);
    if (value->type == PyBool_Type || value == &_Py_NoneStruct)
        return put_head(writer, CONSTANT, (value != &_Py_NoneStruct) + (value == &_Py_TrueStruct));
    int may_recur = value->references > 2; /* its holder's, and this walk's */
    Entry *entry = may_recur ? table_find(&writer->met, (uintptr_t)value) : NULL;
    if (entry && entry->key) {
        if (entry->value & OPEN) return 0;
        writer->data.bytes[entry->value / 2] |= RECURS;
        return put_head(writer, AGAIN, entry->value / 2);
    }
    Object *kind = NULL;
    int tag = tag_of(writer, value->type, &kind);
    int is_open = may_recur && (tag == TUPLE || tag > INSTANCE);
    intptr_t offset = writer->data.size;
    if (tag < 0 || (may_recur && !(entry = table_add(&writer->met, (uintptr_t)value)))) return 0;
    if (may_recur) entry->value = 2 * offset + is_open;
    if (tag != PICKLED && (may_recur || !writer->is_in_call))
        if (PyList_Append(writer->written, value) || !put_bytes(&writer->offsets, &offset, 8)) return 0;
    if (++writer->depth > DEEPEST || !put_new(writer, value, tag == TEXT ? text_tag : tag, kind)) return 0;
    if (is_open) table_find(&writer->met, (uintptr_t)value)->value -= OPEN;
    return writer->depth--, 1;
}

/* Of (value, kinds, learn). Gives (count, data, pickled, written, offsets), or None. */
static Object *write_all(Object *unused, Object *given) {
    Writer writer = {item_of(given, 1), item_of(given, 2), PyList_New(0), PyList_New(0),
                     {PyByteArray_FromStringAndSize("", 0)}, {PyByteArray_FromStringAndSize("", 0)}};
    Object *data = writer.data.array, *offsets = writer.offsets.array;
    table_open(&writer.met);
    int was_collecting = PyGC_Disable();
    int is_done = !PyErr_Occurred() && put_part(&writer, item_of(given, 0), TEXT) &&
                  !PyByteArray_Resize(data, writer.data.size);
    if (was_collecting) PyGC_Enable();
    table_close(&writer.met);
    if (is_done) return Py_BuildValue("nNNNN", writer.count, data, writer.pickled, writer.written, offsets);
    Py_DecRef(data), Py_DecRef(offsets), Py_DecRef(writer.pickled), Py_DecRef(writer.written);
    return PyErr_Occurred() ? NULL : held(&_Py_NoneStruct);
}

/* Of (written, offsets, others). Gives a list of (offset, object), of those that are in both. */
static Object *find_shared(Object *unused, Object *given) {
    Object *written = item_of(given, 0), *others = item_of(given, 2), *found = PyList_New(0);
    intptr_t *offsets = (intptr_t *)PyByteArray_AsString(item_of(given, 1));
    Table table;
    table_open(&table);
    int is_well = found != NULL;
    for (intptr_t at = 0; is_well && at < length_of(others); at++) {
        uintptr_t key = (uintptr_t)item_of(others, at);
        is_well = table_find(&table, key)->key || table_add(&table, key);
    }
    for (intptr_t at = 0; is_well && at < length_of(written); at++) {
        if (!table_find(&table, (uintptr_t)item_of(written, at))->key) continue;
        Object *pair = Py_BuildValue("nO", offsets[at], item_of(written, at));
        is_well = pair && !PyList_Append(found, pair);
        Py_DecRef(pair);
    }
    table_close(&table);
    return is_well ? found : (Py_DecRef(found), NULL);
}

EXPORT Method write_records = {"write_records", write_all, ONE_ARGUMENT};
EXPORT Method shared_records = {"shared_records", find_shared, ONE_ARGUMENT};
