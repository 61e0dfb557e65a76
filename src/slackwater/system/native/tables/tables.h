/* Pickles and rebuilds a long dict of scalars. The Python side is serialization/tables.py.
 *
 * One build serves every Python, so it uses no Python header. Layouts are those of 3.11 to 3.14.
 */
#include <stdint.h>

#define EXPORT __attribute__((visibility("default")))

typedef struct { intptr_t references; void *type; } Object;
typedef struct { Object head; intptr_t length; Object **items; } List;

extern void Py_DecRef(void *);
