/* How the table's C uses the scheduler's Python objects.
 *
 * Errors: nothing here returns one. An exception jumps to the NATIVE function that Python called.
 * References: a new one is `own`ed until the innermost SCOPE ends, or that function does. All others
 * are borrowed, so `pin` whatever a call to Python might otherwise free while it is in use.
 * Attributes: they go by name. Each place remembers where its name is in a class with __slots__.
 */
#include <stdbool.h>

#include "python.h"

typedef int64_t i64;

#define MIN(a, b) ({ __auto_type a_ = (a); __auto_type b_ = (b); a_ < b_ ? a_ : b_; })
#define MAX(a, b) ({ __auto_type c_ = (a); __auto_type d_ = (b); c_ > d_ ? c_ : d_; })

/* --- Calls from Python */

typedef Any Body(Any self, Any const *args);
typedef struct Entry { MethodDef definition; struct Entry *next; } Entry;
extern Entry *entries;
Any enter(Body *body, ssize_t expected, Any self, Any const *args, ssize_t count);

/* Defines what `@native` puts in place of Class.method, as Class_method, or of a function. */
#define NATIVE(name, expected)                                                      \
    static Body name##_body;                                                        \
    static Any name##_enter(Any self, Any const *args, ssize_t count) {             \
        return enter(name##_body, expected, self, args, count);                     \
    }                                                                               \
    __attribute__((constructor)) static void name##_list(void) {                    \
        static Entry entry = {{#name, name##_enter, METH_FASTCALL, NULL}, NULL};    \
        entry.next = entries, entries = &entry;                                     \
    }                                                                               \
    static Any name##_body(Any self, Any const *args)

_Noreturn void unwind(void); /* with the exception that is set */
_Noreturn void throw(Any kind, const char *text);

static inline ssize_t checked(ssize_t status) {
    if (status < 0) unwind();
    return status;
}

/* --- References */

typedef struct { Any *items; size_t count, room; } Owned;
extern Owned owned; /* by all the calls that are under way */
void make_room_for(Any fresh);

static inline Any own(Any fresh) {
    if (__builtin_expect(!fresh || owned.count == owned.room, 0)) make_room_for(fresh);
    return owned.items[owned.count++] = fresh;
}

static inline void scope_ends(size_t *mark) {
    while (owned.count > *mark) Py_DecRef(owned.items[--owned.count]);
}

#define SCOPE __attribute__((cleanup(scope_ends), unused)) size_t scope_ = owned.count

static inline Any new_reference(Any object) { return Py_IncRef(object), object; }
static inline Any pin(Any object) { return own(new_reference(object)); }

/* Either may be NULL. */
static inline void store(Any *place, Any value) {
    Any former = *place;
    *place = new_reference(value);
    Py_DecRef(former);
}

/* --- Values */

i64 as_int(Any number), clamped(Any number, i64 most);
double as_real(Any number);
static inline Any integer(i64 value) { return own(PyLong_FromLongLong(value)); }
static inline Any real(double value) { return own(PyFloat_FromDouble(value)); }
static inline Any boolean(bool value) { return value ? True : False; }

static inline ssize_t length(Any container) {
    Any type = type_of(container);
    if (type == &PyList_Type || type == &PyTuple_Type) return ((SizedObject *)container)->size;
    return type == &PyDict_Type ? PyDict_Size(container) : checked(PyObject_Size(container));
}

static inline bool truth(Any value) {
    if (value == True || value == False || value == None) return value == True;
    return type_of(value) == &PyDict_Type ? PyDict_Size(value) : checked(PyObject_IsTrue(value));
}

/* --- Attributes, and calls to Python */

typedef struct { Any type; int32_t offset, kind; Any name; const char *text; } Name;
Any interned(Name *name), look_up(Any object, Name *name);
void assign(Any object, Name *name, Any value);

/* Where an object has a field of this kind, or NULL if that is not known. */
static inline void *field(Any object, Name *name, int kind) {
    return type_of(object) == name->type && name->kind == kind ? (char *)object + name->offset : NULL;
}

static inline Any attribute(Any object, Name *name) {
    Any *place = field(object, name, T_OBJECT_EX);
    return place && *place ? *place : look_up(object, name);
}

static inline i64 int_attribute(Any object, Name *name) {
    i64 *place = field(object, name, T_LONGLONG);
    return place ? *place : as_int(attribute(object, name));
}

static inline double real_attribute(Any object, Name *name) {
    double *place = field(object, name, T_DOUBLE);
    return place ? *place : as_real(attribute(object, name));
}

static inline void assign_int(Any object, Name *name, i64 value) {
    i64 *place = field(object, name, T_LONGLONG);
    place ? (void)(*place = value) : assign(object, name, integer(value));
}

static inline void assign_real(Any object, Name *name, double value) {
    double *place = field(object, name, T_DOUBLE);
    place ? (void)(*place = value) : assign(object, name, real(value));
}

static inline i64 increase(Any object, Name *name, i64 change) {
    i64 sum;
    if (__builtin_add_overflow(int_attribute(object, name), change, &sum)) throw(PyExc_OverflowError, name->text);
    return assign_int(object, name, sum), sum;
}

#define NAME(name) ({ static Name name_ = {.text = #name}; &name_; })
#define GET(object, name) attribute(object, NAME(name))
#define IS(object, name) truth(GET(object, name))
#define INT(object, name) int_attribute(object, NAME(name))
#define REAL(object, name) real_attribute(object, NAME(name))
#define SET(object, name, value) assign(object, NAME(name), value)
#define SET_INT(object, name, value) assign_int(object, NAME(name), value)
#define SET_REAL(object, name, value) assign_real(object, NAME(name), value)
#define ADD(object, name, change) increase(object, NAME(name), change) /* returns the sum */

/* A module's global. It is read again in each call from Python, as the simulator replaces some. */
typedef struct { uint64_t call; Any value; i64 whole; double number; Any globals; Name name; } Global;
extern uint64_t calls;
void read_global(const char *module, Global *global);

#define GLOBAL(module, what)                                                    \
    ({                                                                          \
        static Global global_ = {.name.text = #what};                           \
        if (global_.call != calls) read_global("slackwater." module, &global_); \
        &global_;                                                               \
    })
#define FROM(module, name) (GLOBAL(module, name)->value)
#define WHOLE(module, name) (GLOBAL(module, name)->whole)
#define NUMBER(module, name) (GLOBAL(module, name)->number)

#define ARGUMENTS(...) (Any[]){__VA_ARGS__}, sizeof((Any[]){__VA_ARGS__}) / sizeof(Any)
#define APPLY(function, ...) own(PyObject_Vectorcall(function, ARGUMENTS(__VA_ARGS__), NULL))
#define CALL(object, method, ...) \
    own(PyObject_VectorcallMethod(interned(NAME(method)), ARGUMENTS(object, ##__VA_ARGS__), NULL))

/* --- Containers */

#define TUPLE(...) own(PyTuple_Pack(sizeof((Any[]){__VA_ARGS__}) / sizeof(Any), __VA_ARGS__))
static inline Any new_list(void) { return own(PyList_New(0)); }
static inline Any new_dict(void) { return own(PyDict_New()); }
static inline bool has(Any container, Any key) { return checked(PySequence_Contains(container, key)); }
static inline void append(Any list, Any value) { checked(PyList_Append(list, value)); }
static inline void put(Any dict, Any key, Any value) { checked(PyDict_SetItem(dict, key, value)); }
Any item(Any list_or_tuple, ssize_t at);
Any find(Any dict, Any key); /* or NULL */
Any take(Any dict, Any key); /* removes it too */
void enqueue(Any deque, Any value);
Any dequeue(Any deque);
Any next_of(Any iterator);   /* or NULL */

/* Most of the scheduler's notes on keys are empty, so no integer is made for those. */
static inline bool has_key(Any notes, i64 key) { return length(notes) && has(notes, integer(key)); }
static inline Any take_key(Any notes, i64 key) { return length(notes) ? take(notes, integer(key)) : NULL; }

/* The dict must not change meanwhile. */
#define EACH_ENTRY(key, value, dict)                             \
    for (ssize_t at_ = 0, once_ = 1; once_; once_ = 0)           \
        for (Any dict_ = (dict), key, value; PyDict_Next(dict_, &at_, &key, &value);)
