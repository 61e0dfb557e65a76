/* The part of CPython's interface that the table uses, declared here so that one build serves
 * 3.11 to 3.14 with no Python header. All of it is in the stable ABI of 3.12, and in 3.11. */
#include <stddef.h>
#include <stdint.h>
#include <sys/types.h>

typedef void *Any; /* a Python object */
typedef struct { ssize_t references; Any type; } Object;
typedef struct { Object head; ssize_t size; } SizedObject; /* as a list or tuple begins */
typedef struct { char *bytes; Any owner; ssize_t size, rest[7]; } Buffer;
typedef struct { const char *name; void *function; int flags; const char *doc; } MethodDef;
typedef struct { const char *name; int kind; ssize_t offset; int flags; const char *doc; } MemberDef;
typedef struct { const char *name; void *get, *set; const char *doc; intptr_t closure; } GetSetDef;
typedef struct { int number; void *value; } TypeSlot;
typedef struct { const char *name; int size, item_size; unsigned flags; TypeSlot *slots; } TypeSpec;

#define METHOD(name, flags) {#name, name, flags, NULL}

enum { METH_VARARGS = 1, METH_NOARGS = 4, METH_O = 8, METH_FASTCALL = 0x80, BASE_TYPE = 1 << 10 };
enum { T_INT = 1, T_UBYTE = 9, T_BOOL = 14, T_OBJECT_EX = 16, T_LONGLONG = 17, READONLY = 1 };
enum {
    MP_ASS_SUBSCRIPT = 3, MP_LENGTH = 4, MP_SUBSCRIPT = 5, SQ_CONTAINS = 41, TP_DEALLOC = 52,
    TP_ITER = 62, TP_ITERNEXT = 63, TP_METHODS = 64, TP_NEW = 65, TP_MEMBERS = 72, TP_GETSET = 73, TP_FREE = 74,
};

#pragma GCC visibility push(default)
extern Object _Py_NoneStruct, _Py_TrueStruct, _Py_FalseStruct;
extern Object PyBytes_Type, PyDict_Type, PyList_Type, PyTuple_Type;
extern Any PyExc_KeyError, PyExc_OverflowError, PyExc_RuntimeError, PyExc_TypeError, PyExc_ValueError;

void _Py_Dealloc(Any), PyObject_GC_UnTrack(Any);
int PyObject_GetBuffer(Any, Buffer *, int);
void PyBuffer_Release(Buffer *);
void *PyObject_Calloc(size_t, size_t), PyObject_Free(void *);
void *PyMem_Calloc(size_t, size_t), *PyMem_Realloc(void *, size_t), PyMem_Free(void *);
Any PyErr_Occurred(void), PyErr_NoMemory(void), PyErr_Format(Any, const char *, ...);
void PyErr_SetObject(Any, Any), PyErr_Clear(void);

Any PyType_FromSpec(TypeSpec *), PyType_GenericAlloc(Any, ssize_t), PyObject_Init(Any, Any);
void *PyType_GetSlot(Any, int);
int PyArg_ParseTuple(Any, const char *, ...);
Any PyCFunction_NewEx(MethodDef *, Any, Any), PyObject_GetAttr(Any, Any);
ssize_t PyObject_Size(Any), PyDict_Size(Any);

Any Py_BuildValue(const char *, ...), PyLong_FromLongLong(long long);
long long PyLong_AsLongLong(Any), PyLong_AsLongLongAndOverflow(Any, int *);
Any PyBytes_FromStringAndSize(const char *, ssize_t);
char *PyBytes_AsString(Any);
Any PyUnicode_InternFromString(const char *), PyUnicode_FromStringAndSize(const char *, ssize_t);
const char *PyUnicode_AsUTF8AndSize(Any, ssize_t *);

Any PyTuple_New(ssize_t), PyTuple_GetItem(Any, ssize_t), PyTuple_Pack(ssize_t, ...);
Any PyList_New(ssize_t), PyList_GetItem(Any, ssize_t), PySequence_List(Any);
int PyTuple_SetItem(Any, ssize_t, Any), PyList_SetItem(Any, ssize_t, Any), PyList_Append(Any, Any);
Any PyDict_New(void), PyDict_GetItemWithError(Any, Any);
int PyDict_SetItem(Any, Any, Any), PyDict_DelItem(Any, Any);
int PyDict_SetItemString(Any, const char *, Any), PyDict_Next(Any, ssize_t *, Any *, Any *);
#pragma GCC visibility pop

#define None ((Any)&_Py_NoneStruct)
#define True ((Any)&_Py_TrueStruct)
#define False ((Any)&_Py_FalseStruct)

static inline Any type_of(Any object) { return ((Object *)object)->type; }

/* As in the stable ABI of 3.11, which immortal objects are made to bear (PEP 683). Both take NULL. */
static inline void Py_IncRef(Any object) {
    if (object) ((Object *)object)->references++;
}

static inline void Py_DecRef(Any object) {
    if (object && !--((Object *)object)->references) _Py_Dealloc(object);
}
