/* Hands the table's classes and functions to core/state/native.py. */
#include <string.h>

#include "table.h"

/* Whatever is no key counts as -1, which is in no map. */
i64 key_of(Any object) {
    int overflow;
    i64 key = PyLong_AsLongLongAndOverflow(object, &overflow);
    return key < 0 ? (PyErr_Clear(), -1) : key;
}

Any missing(Any key) { return PyErr_SetObject(PyExc_KeyError, key), NULL; }
Any refuse_new(Any type, Any args, Any named) { return PyErr_Format(PyExc_TypeError, "only the table makes these"); }
Any wrong_type(const char *expected) { return PyErr_Format(PyExc_TypeError, "expected %s", expected); }

void free_object(Any object) {
    Any type = type_of(object);
    ((void (*)(Any))PyType_GetSlot(type, TP_FREE))(object);
    Py_DecRef(type);
}

Any define_type(Any table, TypeSpec *spec) {
    Any type = PyType_FromSpec(spec);
    return !type || PyDict_SetItemString(table, strrchr(spec->name, '.') + 1, type) < 0 ? NULL : type;
}

int define_functions(Any table, MethodDef *functions) {
    for (; functions->name; functions++) {
        OWNED function = PyCFunction_NewEx(functions, NULL, NULL);
        if (!function || PyDict_SetItemString(table, functions->name, function) < 0) return -1;
    }
    return 0;
}

__attribute__((visibility("default"))) Any table_define(void) {
    OWNED table = PyDict_New();
    bool failed = !table || define_records(table) || define_index(table) || define_by_key(table) ||
                  define_queue(table) || define_specs(table) || define_arenas(table);
    return failed ? NULL : new_reference(table);
}
