/* The format in which many small objects are stored. See serialization/records.py.
 *
 * An object is a tag, a number in groups of 7 bits, and its parts. Stored values have these tags.
 */
#include "objects.h"

enum {
    CONSTANT, /* the number is 0 for None, 1 for False and 2 for True */
    INT,      /* with its sign as the lowest bit */
    FLOAT,    /* has no number, but 8 bytes */
    TEXT,     /* so many bytes */
    NAME,     /* an attribute's, which is interned */
    BYTES,
    AGAIN,    /* the object that began at that offset */
    PICKLED,  /* the next of those that were left to pickle */
    TUPLE,    /* so many items */
    LIST,
    SET,      /* so many members, then a number of slots and, unless that is 0, those and a finger */
    FROZENSET,
    DICT,     /* so many keys, each with its value */
    /* These four are followed first by a class. They are also the kinds in records.py. */
    INSTANCE,    /* as a dict, of its attributes */
    NAMED_TUPLE, /* as a tuple */
    CALL,        /* as a tuple, of the arguments */
    MAPPING,     /* as a call, and then a number and as a dict */
    RECURS = 0x80, /* is added to the tag of an object that an AGAIN names */
};

extern int PyGC_Disable(void), PyGC_Enable(void);
extern Object *PyList_New(intptr_t), *PyObject_GenericGetDict(Object *, void *);

typedef struct { Object **items; intptr_t count; } Members;

Object *read_table(Object *unused, Object *set);
Object *set_with_table(Object *emptied, Object *(*make)(Object *), Members, const char *kinds, intptr_t slots, intptr_t finger);
