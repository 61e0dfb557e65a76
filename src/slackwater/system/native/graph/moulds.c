/* Writes the payload of a task that has the shape of an earlier one: see graph/moulds.py.

   A shape is all that the encoder's choices depend on. Left out of it are names, plain values and
   the keys of inputs. The first two are pickled here, to fill the gaps between a mould's pieces. */

#include "objects.h"

#define ROOM 16384 /* bytes of a shape, and of its fillings: MOST_FILLING in Python */
#define MOST_GAPS 512
#define MOST_INPUTS 128
#define AHEAD 4        /* chains that are on their way into the cache */
#define SHORT_TEXT 256 /* these four are as in Python */
#define KEY_BYTES 9
#define FEW_ITEMS 8
#define CONSTANT "\x07"

object *PyObject_CallFunctionObjArgs(object *, ...), *PySequence_GetItem(object *, ssize_t);
int PyDict_SetItem(object *, object *, object *), PyObject_IsTrue(object *);

struct text {
    size_t length; /* past ROOM once something could not be written */
    char bytes[ROOM];
};

struct outline {
    struct text shape, fillings;
    int gaps, inputs;
    object *cell; /* gives the expression for a column's value that can't be pickled here */
    int row; /* of the step that is being added, if that is in a folded layer */
    size_t ends[MOST_GAPS], name, name_end; /* in `fillings` */
    int64_t keys[MOST_INPUTS];
    const int32_t *reference; /* the node that the next reference is to; NULL outside a graph */
    const int64_t *sources;   /* by node: its cluster key or, if negative, part of the shape */
    long long bytes;          /* of all that has been cast from it */
};

static void spoil(struct text *text) { text->length = ROOM + 1; }

static inline void put(struct text *text, const void *bytes, size_t length) {
    if (text->length + length > ROOM) return spoil(text);
    memcpy(text->bytes + text->length, bytes, length);
    text->length += length;
}

#define PUT(text, literal) put(text, literal, sizeof(literal) - 1)

/* A letter, and the lowest bytes of a number. */
static inline void put_number(struct text *text, char letter, uint64_t number, int length) {
    char bytes[9] = {letter};
    for (int at = 0; at < 8; at++) bytes[1 + at] = number >> 8 * at;
    put(text, bytes, 1 + length);
}

static const char *utf8(struct text *text, object *string, ssize_t *length) {
    const char *bytes = PyUnicode_AsUTF8AndSize(string, length);
    if (bytes) return bytes;
    PyErr_Clear();
    spoil(text);
    *length = 0;
    return "";
}

static int64_t whole(struct text *text, object *number) {
    int overflow;
    int64_t value = PyLong_AsLongLongAndOverflow(number, &overflow);
    if (overflow) spoil(text);
    return value;
}

static int is_atom(object *value) {
    object *kind = value->type;
    return kind == &PyLong_Type || kind == &PyFloat_Type || kind == &PyBool_Type ||
           kind == &PyComplex_Type || value == &_Py_NoneStruct;
}

int is_plain(object *value, int nested) {
    if (value->type == &PyUnicode_Type) return PyUnicode_GetLength(value) <= SHORT_TEXT;
    if (value->type == &PySlice_Type)
        return is_atom(slot(value, START)) && is_atom(slot(value, STOP)) &&
               is_atom(slot(value, STEP));
    if (value->type != &PyTuple_Type) return is_atom(value);
    ssize_t left = PyTuple_Size(value);
    if (nested || left > FEW_ITEMS) return 0;
    while (left && is_plain(PyTuple_GetItem(value, left - 1), 1)) left--;
    return !left;
}

/* In pickle's opcodes. It adds nothing to the memo, whose numbers the mould's pieces use. */
static void pickle(struct text *text, object *value) {
    object *kind = value->type;
    ssize_t length;
    if (text->length > ROOM) return; /* which also ends a container that holds itself */
    if (kind == &PyLong_Type) {
        int64_t number = whole(text, value);
        if (number == (uint8_t)number) return put_number(text, 'K', number, 1);
        if (number == (int32_t)number) return put_number(text, 'J', number, 4);
        PUT(text, "\x8a");
        put_number(text, 8, number, 8);
    } else if (kind == &PyUnicode_Type) {
        const char *bytes = utf8(text, value, &length);
        length < 256 ? put_number(text, '\x8c', length, 1) : put_number(text, 'X', length, 4);
        put(text, bytes, length);
    } else if (kind == &PyFloat_Type) {
        union { double number; uint64_t bits; } real = {PyFloat_AsDouble(value)};
        if (real.number != real.number) spoil(text); /* a NaN may have to go by name */
        put_number(text, 'G', __builtin_bswap64(real.bits), 8);
    } else if (kind == &PyTuple_Type) {
        PUT(text, "(");
        for (ssize_t at = 0; at < PyTuple_Size(value); at++) pickle(text, PyTuple_GetItem(value, at));
        PUT(text, "t");
    } else if (kind == &PyList_Type) {
        PUT(text, "](");
        for (ssize_t at = 0; at < PyList_Size(value); at++) pickle(text, PyList_GetItem(value, at));
        PUT(text, "e");
    } else if (kind == &PyDict_Type) {
        object *name, *item;
        PUT(text, "}(");
        for (ssize_t at = 0; PyDict_Next(value, &at, &name, &item);) pickle(text, name), pickle(text, item);
        PUT(text, "u");
    } else if (kind == &PyBytes_Type) {
        put_number(text, 'B', length = PyBytes_Size(value), 4);
        put(text, PyBytes_AsString(value), length);
    } else if (kind == &PySlice_Type) {
        PUT(text, "cbuiltins\nslice\n");
        for (int part = START; part <= STEP; part++) pickle(text, slot(value, part));
        PUT(text, "\x87R");
    } else if (kind == &PyBool_Type) {
        put(text, value == &_Py_TrueStruct ? "\x88" : "\x89", 1);
    } else {
        value == &_Py_NoneStruct ? PUT(text, "N") : spoil(text);
    }
}

static void end_gap(struct outline *outline) {
    if (outline->gaps == MOST_GAPS) return spoil(&outline->shape);
    outline->ends[outline->gaps++] = outline->fillings.length;
    PUT(&outline->shape, "_");
}

static void add_input(struct outline *outline, int64_t key) {
    int at = 0;
    while (at < outline->inputs && outline->keys[at] != key) at++;
    if (at == MOST_INPUTS) return spoil(&outline->shape);
    if (at == outline->inputs) outline->keys[outline->inputs++] = key;
    put_number(&outline->shape, 'i', at, 1);
}

static void fill_gap(struct outline *outline, object *value) {
    int is_tuple = value->type == &PyTuple_Type;
    if (is_tuple) PUT(&outline->fillings, "K" CONSTANT);
    pickle(&outline->fillings, value);
    if (is_tuple) PUT(&outline->fillings, "\x86");
    end_gap(outline);
}

/* A new reference to the row's value if this is a column, and else to itself. */
static object *in_row(struct outline *outline, object *value) {
    if (value->type != known[EACH]) return Py_NewRef(value);
    if ((value = PySequence_GetItem(slot(value, VALUES), outline->row))) return value;
    PyErr_Clear(), spoil(&outline->shape); /* Python will meet it again */
    return Py_NewRef(&_Py_NoneStruct);
}

static void add_cell(struct outline *outline, object *value) {
    struct text *text = &outline->fillings;
    size_t before = text->length;
    if (before > ROOM || outline->gaps == MOST_GAPS) return spoil(text);
    fill_gap(outline, value);
    if (text->length <= ROOM) return;
    object *expression = PyObject_CallFunctionObjArgs(outline->cell, value, NULL);
    if (!expression) return spoil(&outline->shape);
    if (expression != &_Py_NoneStruct) text->length = before, pickle(text, expression);
    outline->ends[outline->gaps - 1] = text->length;
    Py_DecRef(expression);
}

static void add_value(struct outline *outline, object *value) {
    if (value->type == known[EACH]) {
        add_cell(outline, value = in_row(outline, value));
        Py_DecRef(value);
    } else if (is_plain(value, 0)) {
        fill_gap(outline, value);
    } else if (PyType_IsSubtype(value->type, known[HANDLE])) {
        object *id = slot(value, ID);
        if (!id || id->type != &PyLong_Type) return spoil(&outline->shape);
        add_input(outline, whole(&outline->shape, id));
    } else {
        put_number(&outline->shape, 'o', (uintptr_t)value, 8);
    }
}

static void add_node(struct outline *outline, object *node);

static void add_arguments(struct outline *outline, object *args, object *kwargs) {
    void (*add)(struct outline *, object *) = outline->reference ? add_node : add_value;
    for (ssize_t at = 0, length = PyTuple_Size(args); at < length; at++)
        add(outline, PyTuple_GetItem(args, at));
    object *name, *value;
    for (ssize_t at = 0; kwargs && PyDict_Next(kwargs, &at, &name, &value);) {
        name->type == &PyUnicode_Type ? pickle(&outline->shape, name) : spoil(&outline->shape);
        add(outline, value);
    }
    PUT(&outline->shape, ")");
}

/* It is part of a call that `read_calls` has read, and is walked in the same order. */
static void add_node(struct outline *outline, object *node) {
    if (outline->shape.length > ROOM) return;
    if (referent(node)) {
        int64_t source = outline->sources[*outline->reference++];
        source < 0 ? put_number(&outline->shape, 'r', source, 8) : add_input(outline, source);
    } else if (is_transparent(node)) {
        int is_call = node->type == known[TASK];
        object *maker = is_call ? slot(node, FUNC) : node->type;
        put_number(&outline->shape, is_call ? '(' : '[', (uintptr_t)maker, 8);
        add_arguments(outline, slot(node, ARGS), is_call ? slot(node, KWARGS) : 0);
    } else if (node->type == known[DATA_NODE]) {
        PUT(&outline->shape, "d");
        slot(node, VALUE) ? add_value(outline, slot(node, VALUE)) : spoil(&outline->shape);
    } else {
        add_value(outline, node);
    }
}

/* As `repr` would write an item of a key. */
static void put_item(struct text *text, object *item) {
    ssize_t length, at = 0;
    if (item->type == &PyLong_Type) {
        char digits[20];
        int64_t number = whole(text, item);
        if (number < 0) PUT(text, "-");
        uint64_t left = number < 0 ? -(uint64_t)number : (uint64_t)number;
        do digits[sizeof digits - ++at] = '0' + left % 10;
        while (left /= 10);
        return put(text, digits + sizeof digits - at, at);
    }
    if (item->type == &PyUnicode_Type) {
        const char *bytes = utf8(text, item, &length);
        for (; at < length && bytes[at] >= ' ' && bytes[at] <= '~'; at++)
            if (bytes[at] == '\'' || bytes[at] == '\\') break;
        if (at == length) return PUT(text, "'"), put(text, bytes, length), PUT(text, "'");
    }
    object *shown = PyObject_Repr(item);
    if (!shown) return PyErr_Clear(), spoil(text);
    const char *bytes = utf8(text, shown, &length);
    put(text, bytes, length);
    Py_DecRef(shown);
}

/* A task's group follows from the words of its name before the first later one with a digit. */
static ssize_t length_of_prefix(const char *name, ssize_t length) {
    for (ssize_t at = 0, dash = -1; at < length; at++) {
        if (name[at] == '-') dash = at;
        if (dash >= 0 && name[at] >= '0' && name[at] <= '9') return dash + 1;
    }
    return length;
}

/* Its name fills a gap, and its layer is part of the shape. */
static void add_key(struct outline *outline, object *key) {
    struct text *text = &outline->fillings, *shape = &outline->shape;
    PUT(text, "\x8c?");
    size_t start = text->length;
    ssize_t length;
    if (key->type == &PyUnicode_Type) {
        const char *bytes = utf8(text, key, &length);
        put(text, bytes, length);
        put_number(shape, 's', length = length_of_prefix(bytes, length), 8);
        put(shape, bytes, length);
    } else if (key->type == &PyTuple_Type && (length = PyTuple_Size(key)) > 1) {
        for (ssize_t at = 0; at < length; at++) {
            object *item = in_row(outline, PyTuple_GetItem(key, at));
            at ? PUT(text, ", ") : PUT(text, "(");
            put_item(text, item);
            if (at < 2 && item->type == &PyUnicode_Type) pickle(shape, item);
            else if (!at) spoil(shape);
            Py_DecRef(item);
        }
        PUT(text, ")");
    } else {
        spoil(text);
    }
    if (text->length > ROOM || text->length - start > UINT8_MAX) return spoil(text);
    text->bytes[start - 1] = text->length - start;
    outline->name = start, outline->name_end = text->length;
    end_gap(outline);
}

static void begin(struct outline *outline) {
    outline->shape.length = outline->fillings.length = outline->gaps = outline->inputs = outline->row = 0;
    outline->reference = 0;
}

/* The task's inputs, among those that `fixed` gives a place each. None if one is in both. */
static object *inputs_of(struct outline *outline, object *fixed) {
    object *inputs = PyList_New(outline->inputs + PyDict_Size(fixed)), *key, *place;
    if (!inputs) return 0;
    for (ssize_t at = 0; PyDict_Next(fixed, &at, &key, &place);)
        PyList_SetItem(inputs, PyLong_AsLongLong(place), Py_NewRef(key));
    for (int own = 0, at = 0; own < outline->inputs; own++) {
        while (PyList_GetItem(inputs, at)) at++;
        if (!(key = PyLong_FromLongLong(outline->keys[own]))) return Py_DecRef(inputs), key;
        PyList_SetItem(inputs, at, key);
        if (PyDict_GetItem(fixed, key)) return Py_DecRef(inputs), Py_NewRef(&_Py_NoneStruct);
    }
    return inputs;
}

static object *payload_of(struct outline *outline, object *pieces) {
    size_t size = outline->fillings.length, start = 0;
    for (int at = 0; at <= outline->gaps; at++) size += PyBytes_Size(PyTuple_GetItem(pieces, at));
    object *payload = PyBytes_FromStringAndSize(0, size);
    if (!payload) return 0;
    char *next = PyBytes_AsString(payload);
    for (int at = 0;; start = outline->ends[at++]) {
        object *piece = PyTuple_GetItem(pieces, at);
        memcpy(next, PyBytes_AsString(piece), size = PyBytes_Size(piece));
        if (at == outline->gaps) return payload;
        memcpy(next + size, outline->fillings.bytes + start, outline->ends[at] - start);
        next += size + outline->ends[at] - start;
    }
}

static object *index_of(object *groups, object *group) {
    object *index = PyDict_GetItem(groups, group);
    if (index || !(index = PyLong_FromLongLong(PyDict_Size(groups)))) return index;
    int failed = PyDict_SetItem(groups, group, index);
    Py_DecRef(index);
    return failed ? 0 : index;
}

enum { PIECES, FIXED, GROUP, STEPS }; /* the first fields of a Mould */

enum { MOULDS, GROUPS, NEWS_FOR, OWN }; /* the arguments that both ways of casting begin with */

/* A TaskSpec, whose group is added to the groups. Or else the task's shape, or None if it can have
   no mould, or there is news for its inputs. NULL leaves an exception set. */
static object *cast(struct outline *outline, object **given, int64_t key, int uses, object *options) {
    object *none = &_Py_NoneStruct, *moulds = given[MOULDS], *groups = given[GROUPS];
    if (outline->shape.length > ROOM || outline->fillings.length > ROOM) return Py_NewRef(none);
    object *shape = PyBytes_FromStringAndSize(outline->shape.bytes, outline->shape.length), *mould;
    if (!shape || !(mould = PyDict_GetItem(moulds, shape))) return shape;
    Py_DecRef(shape);
    if (mould == none) return Py_NewRef(none);
    object *pieces = PyTuple_GetItem(mould, PIECES);
    if (PyTuple_Size(pieces) != outline->gaps + 1) return Py_NewRef(none);
    object *inputs = inputs_of(outline, PyTuple_GetItem(mould, FIXED));
    if (!inputs || inputs == none) return inputs;
    if (given[NEWS_FOR] != none) {
        object *news = PyObject_CallFunctionObjArgs(given[NEWS_FOR], inputs, NULL);
        int has_news = news ? PyObject_IsTrue(news) : -1;
        Py_DecRef(news);
        if (has_news) return Py_DecRef(inputs), has_news < 0 ? 0 : Py_NewRef(none);
    }
    object *name = PyUnicode_FromStringAndSize(outline->fillings.bytes + outline->name,
                                               outline->name_end - outline->name);
    object *payload = name ? payload_of(outline, pieces) : 0;
    object *group = payload ? index_of(groups, PyTuple_GetItem(mould, GROUP)) : 0;
    object *own = group ? PyLong_FromLongLong(key) : 0, *used = own ? PyLong_FromLongLong(uses) : 0;
    object *task = 0, *steps = PyTuple_GetItem(mould, STEPS), *sections = used ? PyList_New(0) : 0;
    if (sections) {
        /* These hold only numbers, and millions of them would bring on a full collection. */
        PyObject_GC_UnTrack(inputs), PyObject_GC_UnTrack(sections);
        outline->bytes += PyBytes_Size(payload) + KEY_BYTES * PyList_Size(inputs);
        task = PyObject_CallFunctionObjArgs(known[TASK_SPEC], own, name, group, inputs, payload,
                                            used, steps, options, none, sections, NULL);
    }
    object *made[] = {inputs, name, payload, own, used, sections};
    for (size_t at = 0; at < sizeof made / sizeof *made; at++) Py_DecRef(made[at]);
    return task;
}

/* cast_call(..., cluster key, options, name, args, kwargs) */
static object *cast_call(object *self, object **given, ssize_t count) {
    object **own = given + OWN;
    if (own[3]->type != &PyTuple_Type || own[4]->type != &PyDict_Type)
        return Py_NewRef(&_Py_NoneStruct);
    struct outline outline;
    outline.bytes = 0;
    begin(&outline);
    add_key(&outline, own[2]);
    add_arguments(&outline, own[3], own[4]);
    return cast(&outline, given, PyLong_AsLongLong(own[0]), 0, own[1]);
}

struct chains { /* `OrderedChains` in graph/moulds.py */
    object *keys, *nodes, *options;
    int64_t first_key;
    const int32_t *last_nodes, *uses, *previous, *starts, *references, *rows;
    const int64_t *sources;
};

static void fetch_chain(const struct chains *chains, int place, int depth) {
    for (int number = chains->last_nodes[place]; number >= 0; number = chains->previous[number]) {
        fetch_key(PyList_GetItem(chains->keys, number), depth);
        fetch_node(PyList_GetItem(chains->nodes, number), depth);
    }
}

static void add_chain(struct outline *outline, const struct chains *chains, int place) {
    int32_t members[MOST_GAPS], length = 0;
    for (int number = chains->last_nodes[place]; number >= 0; number = chains->previous[number]) {
        if (length == MOST_GAPS || chains->starts[number] < 0) return spoil(&outline->shape);
        members[length++] = number;
    }
    while (length-- && !PyErr_Occurred()) {
        outline->reference = chains->references + chains->starts[members[length]];
        outline->row = chains->rows ? chains->rows[members[length]] : 0;
        add_key(outline, PyList_GetItem(chains->keys, members[length]));
        add_node(outline, PyList_GetItem(chains->nodes, members[length]));
    }
}

/* cast_chains(..., the address of chains, start, stop, bytes, cell) gives the tasks from
   the place `start` on, until they have those bytes or one has no mould. With them come their bytes,
   and the shape of the one that had none, or None. */
static object *cast_chains(object *self, object **given, ssize_t count) {
    object **own = given + OWN;
    const struct chains *chains = PyLong_AsVoidPtr(own[0]);
    int start = PyLong_AsLongLong(own[1]), stop = PyLong_AsLongLong(own[2]);
    long long room = PyLong_AsLongLong(own[3]);
    object *tasks = PyList_New(0);
    if (!tasks) return 0;
    struct outline outline;
    outline.sources = chains->sources, outline.bytes = 0, outline.cell = own[4];
    for (int place = start; place < stop && outline.bytes < room; place++) {
        for (int depth = 0; depth < FETCHED_DEPTH && place > start && place + AHEAD < stop; depth++)
            fetch_chain(chains, place + (AHEAD >> depth), depth);
        begin(&outline);
        add_chain(&outline, chains, place);
        if (PyErr_Occurred()) return Py_DecRef(tasks), NULL;
        object *task = cast(&outline, given, chains->first_key + place,
                            chains->uses[place], chains->options);
        if (task && task->type != known[TASK_SPEC])
            return Py_BuildValue("NLN", tasks, outline.bytes, task);
        int failed = !task || PyList_Append(tasks, task);
        Py_DecRef(task);
        if (failed) return Py_DecRef(tasks), NULL;
    }
    return Py_BuildValue("NLO", tasks, outline.bytes, &_Py_NoneStruct);
}

BUILTIN(cast_call);
BUILTIN(cast_chains);
