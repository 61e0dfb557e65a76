/* See bridge.h. The Python side is core/state/native.py. */
#include <pthread.h>
#include <sched.h>
#include <setjmp.h>
#include <string.h>

#include "table.h"

/* One call from Python. They nest when the table calls back. */
typedef struct {
    jmp_buf on_error;
    size_t first_owned;
    pthread_t thread;
} Frame;

static Frame *current;
Owned owned;
Entry *entries;
uint64_t calls; /* but for those that nest */

static __attribute__((noinline)) Any attempt(Body *body, Any self, Any const *args) {
    if (_setjmp(current->on_error)) return NULL;
    return new_reference(body(self, args));
}

/* A traceback has no frame for a NATIVE function. So the exception's `in_hand` lists what they all
 * owned, innermost last, by which core/scheduler's `culprit_of` knows whose task it was. */
static void note_in_hand(Frame *frame) {
    Any kind, error, traceback;
    PyErr_Fetch(&kind, &error, &traceback), PyErr_NormalizeException(&kind, &error, &traceback);
    if (!error) return;
    Any in_hand = PyObject_GetAttrString(error, "in_hand") ?: (PyErr_Clear(), PyList_New(0));
    for (size_t at = frame->first_owned; in_hand && at < owned.count; at++)
        PyList_Insert(in_hand, at - frame->first_owned, owned.items[at]);
    if (in_hand) PyObject_SetAttrString(error, "in_hand", in_hand);
    Py_DecRef(in_hand), PyErr_Restore(kind, error, traceback);
}

Any enter(Body *body, ssize_t expected, Any self, Any const *args, ssize_t count) {
    if (count != expected)
        return PyErr_Format(PyExc_TypeError, "takes %zd arguments, not %zd", expected, count);
    Frame frame;
    frame.thread = pthread_self();
    while (current && !pthread_equal(current->thread, frame.thread)) { /* one is in the table at a time */
        void *state = PyEval_SaveThread();
        sched_yield(), PyEval_RestoreThread(state);
    }
    Frame *outer = current;
    frame.first_owned = owned.count;
    current = &frame, calls += !outer;
    Any answer = attempt(body, self, args);
    if (!answer) note_in_hand(&frame);
    scope_ends(&frame.first_owned);
    current = outer;
    return answer;
}

void unwind(void) { _longjmp(current->on_error, 1); }

void throw(Any kind, const char *text) {
    PyErr_Format(kind, "%s", text);
    unwind();
}

void make_room_for(Any fresh) {
    if (!fresh) unwind();
    Any *more = PyMem_Realloc(owned.items, (2 * owned.room + 128) * sizeof(Any));
    if (!more) Py_DecRef(fresh), PyErr_NoMemory(), unwind();
    owned.items = more, owned.room = 2 * owned.room + 128;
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
    if (type == name->type || name->offset < 0) return;
    Any descriptor = PyObject_GetAttr(type, interned(name));
    if (!descriptor) PyErr_Clear();
    if (descriptor && type_of(own(descriptor)) == &PyMemberDescr_Type) {
        Any owner = own(PyObject_GetAttrString(descriptor, "__objclass__"));
        for (MemberDef *each = PyType_GetSlot(owner, TP_MEMBERS); each && each->name; each++)
            if (!strcmp(each->name, name->text)) {
                name->offset = each->offset, name->kind = each->kind;
                return store(&name->type, type);
            }
    }
    name->offset = -1; /* from now on it is asked for in the ordinary way */
    store(&name->type, NULL);
}

Any look_up(Any object, Name *name) {
    locate(type_of(object), name);
    return own(PyObject_GetAttr(object, name->name));
}

void assign(Any object, Name *name, Any value) {
    Any *place = field(object, name, T_OBJECT_EX);
    if (place) return store(place, value);
    locate(type_of(object), name);
    checked(PyObject_SetAttr(object, name->name, value));
}

void read_global(const char *module, Global *global) {
    if (!global->globals) store(&global->globals, PyModule_GetDict(own(PyImport_ImportModule(module))));
    Any value = find(global->globals, interned(&global->name));
    if (!value) throw(PyExc_KeyError, global->name.text);
    if (value != global->value) {
        if (type_of(value) == &PyLong_Type) global->number = global->whole = as_int(value);
        if (type_of(value) == &PyFloat_Type) global->number = as_real(value);
        store(&global->value, value);
    }
    global->call = calls;
}

/* Whatever is no key counts as -1, which is in no map. */
i64 key_of(Any object) {
    int overflow;
    i64 key = PyLong_AsLongLongAndOverflow(object, &overflow);
    return key < 0 ? (PyErr_Clear(), -1) : key;
}

Any missing(Any key) { return PyErr_SetObject(PyExc_KeyError, key), NULL; }
Any refuse_new(Any type, Any args, Any named) { return PyErr_Format(PyExc_TypeError, "only the table makes these"); }

/* Its members' names are never freed, like any class's that lasts. */
NATIVE(_class_of_numbers, 1) {
    MemberDef members[64] = {0};
    int count = 0;
    EACH_ENTRY(name, is_real, args[0]) {
        const char *text = PyUnicode_AsUTF8AndSize(new_reference(name), NULL);
        if (!text || count == 63) throw(PyExc_ValueError, "these can't be members");
        members[count] = (MemberDef){text, is_real == True ? T_DOUBLE : T_LONGLONG, sizeof(Object) + 8 * count, 0, NULL};
        count++;
    }
    TypeSlot slots[] = {{TP_MEMBERS, members}, {0}};
    return own(PyType_FromSpec(
        &(TypeSpec){"slackwater.core.state.native.Numbers", sizeof(Object) + 8 * count, 0, BASE_TYPE, slots}));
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
    Any value = length(dict) ? find(dict, key) : NULL;
    if (value) pin(value), checked(PyDict_DelItem(dict, key));
    return value;
}

static Any deque_append, deque_popleft;

void enqueue(Any deque, Any value) { APPLY(deque_append, deque, value); }
Any dequeue(Any deque) { return APPLY(deque_popleft, deque); }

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
    Any deque = own(PyObject_GetAttrString(own(PyImport_ImportModule("collections")), "deque"));
    store(&deque_append, own(PyObject_GetAttrString(deque, "append")));
    store(&deque_popleft, own(PyObject_GetAttrString(deque, "popleft")));
    define_records(types);
    define_index(types);
    define_by_key(types);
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
