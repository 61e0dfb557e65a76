/* A hash table of words. No key is 0, and a new entry's value is 0. */
#define FIRST_PLACES 32

typedef struct { uintptr_t key; uint64_t value; } Entry;
typedef struct { Entry *entries, first[FIRST_PLACES]; size_t places, used; } Table;

static inline void table_open(Table *table) { *table = (Table){table->first, .places = FIRST_PLACES}; }

static inline void table_close(Table *table) {
    if (table->entries != table->first) PyMem_Free(table->entries);
}

/* Its entry, or an empty one. */
static inline Entry *table_find(Table *table, uintptr_t key) {
    for (size_t at = key * 0x9E3779B97F4A7C15 >> 32;; at++) {
        Entry *entry = &table->entries[at & (table->places - 1)];
        if (!entry->key || entry->key == key) return entry;
    }
}

/* Of a new key. It may move the others. NULL if there is no memory. */
static inline Entry *table_add(Table *table, uintptr_t key) {
    if (3 * ++table->used > 2 * table->places) {
        Entry *old = table->entries, *larger = PyMem_Calloc(2 * table->places, sizeof(Entry));
        if (!larger) return PyErr_NoMemory(), NULL;
        table->entries = larger, table->places *= 2;
        for (size_t at = 0; at < table->places / 2; at++)
            if (old[at].key) *table_find(table, old[at].key) = old[at];
        if (old != table->first) PyMem_Free(old);
    }
    Entry *entry = table_find(table, key);
    return entry->key = key, entry;
}
