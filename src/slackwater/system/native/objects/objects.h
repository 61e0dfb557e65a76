/* The work on a value that is done once for each object in it. See serialization/native.py.
 *
 * One build serves every Python, so it uses no Python header. Layouts are those of 3.11 to 3.14.
 */
#include <stddef.h>
#include <stdint.h>

#define EXPORT __attribute__((visibility("default")))
#define ONE_ARGUMENT 0x8 /* METH_O */

typedef struct { uint32_t references, flags; void *type; } Object;
typedef struct { Object head; intptr_t length; Object **items; } List;
typedef struct { Object head; double number; } Float;
typedef struct { const char *name; Object *(*call)(Object *, Object *); int flags; char *doc; } Method;

extern char PyLong_Type[], PyFloat_Type[], PyUnicode_Type[], PyBytes_Type[], PyBool_Type[];
extern char PyTuple_Type[], PyList_Type[], PyDict_Type[], PySet_Type[], PyFrozenSet_Type[];
extern Object _Py_NoneStruct, _Py_TrueStruct, _Py_NotImplementedStruct;

extern void Py_IncRef(Object *), Py_DecRef(Object *), PyErr_Clear(void);
extern Object *PyErr_Occurred(void), *PyErr_NoMemory(void), *PyBool_FromLong(long);
extern Object *PyTuple_GetItem(Object *, intptr_t), *PyDict_GetItem(Object *, void *);
extern Object *PyObject_CallOneArg(Object *, void *), *PyObject_GetAttr(Object *, Object *);
extern Object *Py_BuildValue(const char *, ...);
extern int PyDict_Next(Object *, intptr_t *, Object **, Object **);
extern char *PyBytes_AsString(Object *);
extern void *PyMem_Calloc(size_t, size_t), PyMem_Free(void *);
extern intptr_t PyObject_Size(Object *), PyLong_AsSsize_t(Object *);
extern long long PyLong_AsLongLongAndOverflow(Object *, int *);
extern const char *PyUnicode_AsUTF8AndSize(Object *, intptr_t *);
extern Object *PyBytes_FromStringAndSize(const char *, intptr_t), *PySet_New(Object *);
extern int PyErr_ExceptionMatches(Object *), PyList_Append(Object *, Object *);
extern Object *PyExc_UnicodeError;

#include "table.h"

/* Whether that is why a string had no UTF-8. If so, it is no error. */
static inline int has_surrogate(void) {
    return PyErr_ExceptionMatches(PyExc_UnicodeError) && (PyErr_Clear(), 1);
}

static inline Object *held(Object *object) { return Py_IncRef(object), object; }

/* Of a list or a tuple. Dicts, strings and bytes have their lengths in the same place. */
static inline intptr_t length_of(Object *items) { return ((List *)items)->length; }
static inline Object *item_of(Object *items, intptr_t at) {
    return items->type == PyList_Type ? ((List *)items)->items[at] : PyTuple_GetItem(items, at);
}

static inline int is_nan(Object *object) {
    return object->type == PyFloat_Type && ((Float *)object)->number != ((Float *)object)->number;
}

static inline int is_scalar(Object *object) {
    void *type = object->type;
    return type == PyUnicode_Type || type == PyLong_Type || type == PyFloat_Type ||
           type == PyBytes_Type || type == PyBool_Type || object == &_Py_NoneStruct;
}
