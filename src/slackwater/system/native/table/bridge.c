/* See bridge.h. The Python side is core/state/native.py. */
#include <setjmp.h>
#include <string.h>

#include "table.h"

enum { FEW_OWNED = 128 };

/* One call from Python. They nest when the table calls back. */
typedef struct Frame {
    jmp_buf on_error;
    Any *owned, few[FEW_OWNED];
    size_t count, room;
} Frame;

static _Thread_local Frame *current;
Entry *entries;

static __attribute__((noinline)) Any attempt(Body *body, Any self, Any const *args) {
    if (_setjmp(current->on_error)) return NULL;
    return new_reference(body(self, args));
}

Any enter(Body *body, ssize_t expected, Any self, Any const *args, ssize_t count) {
    if (count != expected)
        return PyErr_Format(PyExc_TypeError, "takes %zd arguments, not %zd", expected, count);
    Frame frame, *outer = current;
    frame.owned = frame.few, frame.count = 0, frame.room = FEW_OWNED;
    current = &frame;
    Any answer = attempt(body, self, args);
    scope_ends(&(size_t){0});
    if (frame.owned != frame.few) PyMem_Free(frame.owned);
    current = outer;
    return answer;
}

void unwind(void) { _longjmp(current->on_error, 1); }

void throw(Any kind, const char *text) {
    PyErr_Format(kind, "%s", text);
    unwind();
}

Any own(Any fresh) {
    Frame *frame = current;
    if (!fresh) unwind();
    if (frame->count == frame->room) {
        bool is_first = frame->owned == frame->few;
        Any *more = PyMem_Realloc(is_first ? NULL : frame->owned, 2 * frame->room * sizeof(Any));
        if (!more) Py_DecRef(fresh), PyErr_NoMemory(), unwind();
        if (is_first) memcpy(more, frame->few, sizeof frame->few);
        frame->owned = more, frame->room *= 2;
    }
    return frame->owned[frame->count++] = fresh;
}

size_t scope_begins(void) { return current->count; }

void scope_ends(size_t *mark) {
    for (Frame *frame = current; frame->count > *mark;) Py_DecRef(frame->owned[--frame->count]);
}

i64 as_int(Any number) {
    int overflow;
    i64 value = PyLong_AsLongLongAndOverflow(number, &overflow);
    if (overflow) throw(PyExc_OverflowError, "a number has over 63 bits");
    if (value == -1 && PyErr_Occurred()) unwind();
    return value;
}

/* For a number that a client chose. */
i64 clamped(Any number, i64 most) {
    int overflow;
    i64 value = PyLong_AsLongLongAndOverflow(number, &overflow);
    if (value == -1 && PyErr_Occurred()) unwind();
    return overflow ? overflow * most : MAX(MIN(value, most), -most);
}

double as_real(Any number) {
    double value = PyFloat_AsDouble(number);
    if (value == -1 && PyErr_Occurred()) unwind();
    return value;
}

Any interned(Name *name) {
    if (!name->name && !(name->name = PyUnicode_InternFromString(name->text))) unwind();
    return name->name;
}

/* Remembers where a name is in objects of this class, if it is one of their __slots__. */
static void locate(Any type, Name *name) {
    Any descriptor = PyObject_GetAttr(type, interned(name));
    if (!descriptor) PyErr_Clear();
    if (descriptor && type_of(own(descriptor)) == &PyMemberDescr_Type) {
        Any owner = own(PyObject_GetAttrString(descriptor, "__objclass__"));
        for (MemberDef *each = PyType_GetSlot(owner, TP_MEMBERS); each && each->name; each++)
            if (each->kind == T_OBJECT_EX && !strcmp(each->name, name->text)) {
                name->offset = each->offset;
                return store(&name->type, type);
            }
    }
    name->offset = -1; /* from now on it is asked for in the ordinary way */
    store(&name->type, NULL);
}

Any look_up(Any object, Name *name) {
    if (name->offset >= 0) locate(type_of(object), name);
    return own(PyObject_GetAttr(object, name->name));
}

void assign(Any object, Name *name, Any value) {
    if (type_of(object) == name->type) return store((Any *)((char *)object + name->offset), value);
    if (name->offset >= 0) locate(type_of(object), name);
    checked(PyObject_SetAttr(object, name->name, value));
}

i64 increase(Any object, Name *name, i64 change) {
    i64 sum;
    if (__builtin_add_overflow(as_int(attribute(object, name)), change, &sum))
        throw(PyExc_OverflowError, name->text);
    assign(object, name, integer(sum));
    return sum;
}

/* It is read afresh each time, since the simulator and tests replace some. */
Any global(const char *module, Name *name) {
    if (!name->type) store(&name->type, PyModule_GetDict(own(PyImport_ImportModule(module))));
    Any value = find(name->type, interned(name));
    if (!value) throw(PyExc_KeyError, name->text);
    return value;
}

Any item(Any items, ssize_t at) {
    Any value = (type_of(items) == &PyList_Type ? PyList_GetItem : PyTuple_GetItem)(items, at);
    if (!value) unwind();
    return value;
}

Any find(Any dict, Any key) {
    Any value = PyDict_GetItemWithError(dict, key);
    if (!value && PyErr_Occurred()) unwind();
    return value;
}

Any take(Any dict, Any key) {
    Any value = find(dict, key);
    if (value) pin(value), checked(PyDict_DelItem(dict, key));
    return value;
}

Any next_of(Any iterator) {
    Any value = PyIter_Next(iterator);
    return value || PyErr_Occurred() ? own(value) : NULL;
}

Any define_type(Any types, TypeSpec *spec) {
    Any type = own(PyType_FromSpec(spec));
    checked(PyDict_SetItemString(types, strrchr(spec->name, '.') + 1, type));
    return new_reference(type);
}

void free_object(Any object) {
    Any type = type_of(object);
    ((void (*)(Any))PyType_GetSlot(type, TP_FREE))(object);
    Py_DecRef(type);
}

static Any define(Any unused, Any const *args) {
    Any types = args[0], functions = args[1], methods = args[2];
    define_records(types);
    define_index(types);
    define_queue(types);
    for (Entry *each = entries; each; each = each->next) {
        MethodDef *it = &each->definition;
        checked(PyDict_SetItemString(functions, it->name, own(PyCFunction_NewEx(it, NULL, NULL))));
        checked(PyDict_SetItemString(methods, it->name, own(PyDescr_NewMethod(&PyBaseObject_Type, it))));
    }
    return None;
}

/* Fills three dicts, by name. */
__attribute__((visibility("default"))) Any table_define(Any types, Any functions, Any methods) {
    return enter(define, 3, NULL, (Any[]){types, functions, methods}, 3);
}
