/* What this library uses of CPython and of Dask's task classes.

   Only CPython's stable interface is called, so none of its headers is needed. */

#include <stdint.h>
#include <string.h>
#include <sys/types.h>

#define EXPORTED __attribute__((visibility("default")))
#define DEEPEST 32 /* tasks within tasks; Python reads deeper ones */

typedef struct object {
    ssize_t references;
    struct object *type;
} object;

extern object PyLong_Type, PyFloat_Type, PyBool_Type, PyComplex_Type, PyUnicode_Type, PyTuple_Type,
    PySlice_Type, PyDict_Type, PyList_Type, PyBytes_Type, _Py_NoneStruct, _Py_TrueStruct;
object *PyList_GetItem(object *, ssize_t), *PyTuple_GetItem(object *, ssize_t);
object *PyDict_GetItem(object *, object *), *PyObject_Repr(object *), *PyList_New(ssize_t);
object *PyObject_CallFunction(object *, const char *, ...), *Py_BuildValue(const char *, ...);
object *PyBytes_FromStringAndSize(const char *, ssize_t), *PyLong_FromLongLong(long long);
object *PyUnicode_FromStringAndSize(const char *, ssize_t), *Py_NewRef(object *);
object *PyErr_Occurred(void);
ssize_t PyTuple_Size(object *), PyDict_Size(object *), PyObject_Hash(object *);
ssize_t PyBytes_Size(object *), PyUnicode_GetLength(object *), PyList_Size(object *);
int PyType_IsSubtype(object *, object *), PyObject_RichCompareBool(object *, object *, int);
int PyList_Append(object *, object *), PyList_SetItem(object *, ssize_t, object *);
int PyDict_Next(object *, ssize_t *, object **, object **);
int PyList_SetSlice(object *, ssize_t, ssize_t, object *);
long long PyLong_AsLongLongAndOverflow(object *, int *), PyLong_AsLongLong(object *);
const char *PyUnicode_AsUTF8AndSize(object *, ssize_t *);
char *PyBytes_AsString(object *);
double PyFloat_AsDouble(object *);
void Py_DecRef(object *), PyErr_Clear(void), *PyLong_AsVoidPtr(object *);
void PyObject_GC_UnTrack(void *);

/* Both lists are in the order of dask_compat/native.py. graph/native.py fills in their ends. */
enum { TASK, LIST, TUPLE, SET, DICT, TASK_REF, ALIAS, DATA_NODE, GRAPH_NODE, FUSED, NO_KEYWORDS,
       HANDLE, TASK_SPEC, EACH, KNOWN };
enum { KEY, TARGET, VALUE, START, STOP, STEP,
       FUNC, ARGS, KWARGS, NEEDS, PRODUCES, OWN_KEY, TOKEN, SHOWN, IS_COROUTINE, ID, VALUES,
       SLOTS };
extern object *known[KNOWN];
extern int slots[SLOTS];

/* What is called for each task is Python's own kind of function, not ctypes'. */
struct method {
    const char *name;
    object *(*function)(object *, object **, ssize_t);
    int flags;
    const char *doc;
};
#define FASTCALL 0x80
#define BUILTIN(name) EXPORTED struct method name##_method = {#name, name, FASTCALL, 0}

int is_plain(object *value, int nested), is_call(object *value);
object *task_of(object *call, object *keys, object *convert);

/* NULL if it was never set. */
static inline object *slot(object *owner, int name) { return ((object **)owner)[slots[name]]; }

/* Whether it only calls its function on its arguments. */
static inline int is_transparent(object *node) {
    for (int kind = TASK; kind <= DICT; kind++) {
        if (node->type != known[kind]) continue;
        object *func = slot(node, FUNC), *args = slot(node, ARGS), *kwargs = slot(node, KWARGS);
        return func && func != known[FUSED] && args && args->type == &PyTuple_Type && kwargs &&
               kwargs->type == &PyDict_Type;
    }
    return 0;
}

/* The key that it stands for, or NULL. */
static inline object *referent(object *node) {
    if (node->type == known[TASK_REF]) return slot(node, KEY);
    return node->type == known[ALIAS] ? slot(node, TARGET) : 0;
}

static inline int is_node(object *value) {
    object *kind = value->type;
    if (kind == &PyLong_Type || kind == &PyUnicode_Type || kind == &PyTuple_Type) return 0;
    return PyType_IsSubtype(kind, known[GRAPH_NODE]) || PyType_IsSubtype(kind, known[TASK_REF]);
}

/* A graph's objects are all over memory, and each is found through another. So a loop has them
   brought into the cache by stages: at depth 0 long before it needs them, and deeper as it nears. */
#define FETCHED_DEPTH 3

static inline void fetch_items(object *tuple) {
    if (!tuple || tuple->type != &PyTuple_Type) return;
    for (ssize_t at = 0, length = PyTuple_Size(tuple); at < length && at < 8; at++)
        __builtin_prefetch(PyTuple_GetItem(tuple, at));
}

static inline void fetch_key(object *key, int depth) {
    if (depth == 0) __builtin_prefetch(key), __builtin_prefetch(key + 2);
    if (depth == 1) fetch_items(key);
}

static inline void fetch_node(object *node, int depth) {
    if (depth == 0) __builtin_prefetch(node), __builtin_prefetch((object **)node + slots[KWARGS]);
    else if (node->type != known[TASK]) return;
    if (depth == 1) fetch_key(slot(node, ARGS), 0), __builtin_prefetch(slot(node, KWARGS));
    if (depth == 2) fetch_items(slot(node, ARGS));
}
