/* A map from keys, at about nine bytes each. A client's keys are consecutive, so neighbours share
 * a page, and only the pages are hashed. */
#include "table.h"

enum { PAGE_BITS = 5, PAGE = 1 << PAGE_BITS, LEAST_BITS = 3 };

typedef struct Page {
    i64 number, count;
    struct Page *older, *newer;
    Any values[PAGE];
} Page;
typedef struct { i64 number; Page *page; } Place;
typedef struct {
    Object head;
    Place *places; /* 1 << bits of them, probed in a line, and at most half taken */
    int bits;
    size_t pages;
    ssize_t count;
    Page *oldest, *newest;
} Index;

Any index_type;

static size_t mask_of(Index *index) { return ((size_t)1 << index->bits) - 1; }

static size_t first_try(Index *index, i64 number) {
    return (uint64_t)number * 0x9e3779b97f4a7c15u >> (64 - index->bits);
}

static Place *place_of(Index *index, i64 number) {
    size_t at = first_try(index, number);
    while (index->places[at].page && index->places[at].number != number) at = (at + 1) & mask_of(index);
    return &index->places[at];
}

static Page *page_at(Index *index, i64 number) { return index->pages ? place_of(index, number)->page : NULL; }

static Any value_at(Index *index, i64 key) {
    Page *page = page_at(index, key >> PAGE_BITS);
    return page ? page->values[key & (PAGE - 1)] : NULL;
}

static bool resize(Index *index, int bits) {
    Place *former = index->places, *places = PyMem_Calloc((size_t)1 << bits, sizeof(Place));
    size_t count = former ? mask_of(index) + 1 : 0;
    if (!places) return false;
    index->places = places, index->bits = bits;
    for (size_t at = 0; at < count; at++)
        if (former[at].page) *place_of(index, former[at].number) = former[at];
    return PyMem_Free(former), true;
}

static int insert(Index *index, i64 key, Any value) {
    Page *page = page_at(index, key >> PAGE_BITS);
    if (!page) {
        bool is_full = 2 * index->pages >= mask_of(index);
        if (is_full && !resize(index, MAX(index->bits + 1, LEAST_BITS))) return PyErr_NoMemory(), -1;
        if (!(page = PyMem_Calloc(1, sizeof(Page)))) return PyErr_NoMemory(), -1;
        page->number = key >> PAGE_BITS, page->older = index->newest;
        *(index->newest ? &index->newest->newer : &index->oldest) = page;
        index->newest = page, index->pages++;
        *place_of(index, page->number) = (Place){page->number, page};
    }
    if (!page->values[key & (PAGE - 1)]) page->count++, index->count++;
    return store(&page->values[key & (PAGE - 1)], value), 0;
}

static void drop_page(Index *index, Page *page) {
    size_t mask = mask_of(index), gap = place_of(index, page->number) - index->places;
    /* Later places of the same run move back, unless that is before their first try. */
    for (size_t at = (gap + 1) & mask; index->places[at].page; at = (at + 1) & mask)
        if (((at - first_try(index, index->places[at].number)) & mask) >= ((at - gap) & mask))
            index->places[gap] = index->places[at], gap = at;
    index->places[gap].page = NULL;
    *(page->older ? &page->older->newer : &index->oldest) = page->newer;
    *(page->newer ? &page->newer->older : &index->newest) = page->older;
    index->pages--, PyMem_Free(page);
    if (index->bits > LEAST_BITS && 16 * index->pages < mask) resize(index, index->bits - 1);
}

/* Returns the reference that the map had, or NULL. */
static Any extract(Index *index, i64 key) {
    Page *page = page_at(index, key >> PAGE_BITS);
    Any value = page ? page->values[key & (PAGE - 1)] : NULL;
    if (!value) return NULL;
    page->values[key & (PAGE - 1)] = NULL, index->count--;
    if (!--page->count) drop_page(index, page);
    return value;
}

Any index_get(Any index, i64 key) { return value_at(index, key); }
int index_put(Any index, i64 key, Any value) { return insert(index, key, value); }

/* --- For Python */

static ssize_t count_keys(Index *index) { return index->count; }
static int contains(Index *index, Any key) { return value_at(index, key_of(key)) != NULL; }
static Any get(Index *index, Any key) { return new_reference(value_at(index, key_of(key)) ?: None); }
static Any take_out(Index *index, Any key) { return extract(index, key_of(key)) ?: new_reference(None); }
static Any subscript(Index *index, Any key) { return new_reference(value_at(index, key_of(key))) ?: missing(key); }

static int change(Index *index, Any key, Any value) {
    if (value && key_of(key) >= 0) return insert(index, key_of(key), value);
    Any former = extract(index, key_of(key));
    return former ? (Py_DecRef(former), 0) : (missing(key), -1);
}

/* Takes the reference. After a failure the list is NULL. */
static void add_to(Any *list, Any fresh) {
    if (!fresh || PyList_Append(*list, fresh) < 0) store(list, NULL);
    Py_DecRef(fresh);
}

static Any page_numbers(Index *index, Any unused) {
    Any numbers = PyList_New(0);
    for (Page *page = index->oldest; page && numbers; page = page->newer)
        add_to(&numbers, PyLong_FromLongLong(page->number));
    return numbers;
}

static Any list_pages(Index *index, Any numbers, bool keys) {
    ssize_t count = PyObject_Size(numbers);
    Any found = count < 0 ? NULL : PyList_New(0);
    for (ssize_t each = 0; found && each < count; each++) {
        Any number = PyList_GetItem(numbers, each);
        if (!number) return Py_DecRef(found), NULL;
        Page *page = page_at(index, key_of(number));
        for (int at = 0; page && found && at < PAGE; at++)
            if (page->values[at])
                add_to(&found, keys ? PyLong_FromLongLong(page->number << PAGE_BITS | at)
                                    : new_reference(page->values[at]));
    }
    return found;
}

static Any keys_in(Index *index, Any numbers) { return list_pages(index, numbers, true); }
static Any values_in(Index *index, Any numbers) { return list_pages(index, numbers, false); }

static void free_index(Index *index) {
    for (Page *page = index->oldest, *next; page; page = next) {
        for (int at = 0; at < PAGE; at++) Py_DecRef(page->values[at]);
        next = page->newer, PyMem_Free(page);
    }
    PyMem_Free(index->places);
    free_object(index);
}

int define_index(Any table) {
    static MethodDef methods[] = {
        {"get", get, METH_O, NULL},
        {"take", take_out, METH_O, NULL},
        {"_page_numbers", page_numbers, METH_NOARGS, NULL},
        {"_keys_in", keys_in, METH_O, NULL},
        {"_values_in", values_in, METH_O, NULL},
        {0},
    };
    TypeSlot slots[] = {
        {MP_LENGTH, count_keys}, {MP_SUBSCRIPT, subscript}, {MP_ASS_SUBSCRIPT, change},
        {SQ_CONTAINS, contains}, {TP_METHODS, methods},     {TP_DEALLOC, free_index},
        {0},
    };
    TypeSpec spec = {"slackwater.core.state.keymap.Index", sizeof(Index), 0, BASE_TYPE, slots};
    return (index_type = define_type(table, &spec)) ? 0 : -1;
}
