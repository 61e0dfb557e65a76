#include "live.h"

#include <stdlib.h>
#include <string.h>

extern void *PyErr_NoMemory(void);

struct watch *watches;

EXPORT struct watch *watch_new(void) {
    struct watch *watch = calloc(1, sizeof *watch);
    if (!watch) return PyErr_NoMemory();
    watch->next = watches;
    return watches = watch;
}

EXPORT void watch_free(struct watch *watch) {
    struct watch **link = &watches;
    while (*link != watch) link = &(*link)->next;
    *link = watch->next;
    EACH_REGION(watch) free(region);
    free(watch->regions);
    free(watch);
}

static int64_t place_of(struct watch *watch, uintptr_t base) {
    int64_t low = 0, high = watch->count;
    while (low < high)
        if (watch->regions[(low + high) / 2]->base < base) low = (low + high) / 2 + 1;
        else high = (low + high) / 2;
    return low;
}

struct region *find_region(struct watch *watch, uintptr_t address) {
    uintptr_t base = address & -REGION_BYTES;
    struct region **latest = &watch->latest[base / REGION_BYTES % REMEMBERED];
    if (*latest && (*latest)->base == base) return *latest;
    int64_t at = place_of(watch, base);
    if (at == watch->count || watch->regions[at]->base != base) return NULL;
    return *latest = watch->regions[at];
}

static struct region *add_region(struct watch *watch, uintptr_t address) {
    struct region **all = realloc(watch->regions, (watch->count + 1) * sizeof *all), *region;
    if (all) watch->regions = all;
    if (!all || !(region = calloc(1, sizeof *region))) return PyErr_NoMemory();
    int64_t at = place_of(watch, region->base = address & -REGION_BYTES);
    memmove(all + at + 1, all + at, (watch->count++ - at) * sizeof *all);
    return all[at] = region;
}

/* Returns 1 if the last of these words was marked already, and -1 with an exception set. */
EXPORT int watch_mark(struct watch *watch, enum layer layer, uintptr_t start, int64_t size) {
    int known = 0;
    for (uintptr_t word = start / 8, end = (start + size + 7) / 8, count; word < end; word += count) {
        struct region *region = find_region(watch, 8 * word) ?: add_region(watch, 8 * word);
        if (!region) return -1;
        uintptr_t page = word / WORDS % PAGES;
        count = 64 - word % 64 < end - word ? 64 - word % 64 : end - word;
        uint64_t *marks = &region->marks[layer][page][word % WORDS / 64];
        uint64_t bits = ~0ULL >> (64 - count) << word % 64;
        known = (*marks & bits) == bits;
        *marks |= bits;
        ADD(region->used[layer], page);
    }
    return known;
}

uint64_t mix(uint64_t word, uint64_t place) {
    __uint128_t product = word ^ 0xA0761D6478BD642F;
    product *= 0xE7037ED1A0B428DB * (2 * place + 1);
    return product ^ product >> 64;
}

static uint64_t digest(struct region *region, enum layer layer, int page) {
    const uint64_t *words = (uint64_t *)region->base + page * WORDS;
    uint64_t sum = 0;
    for (int line = 0; line < WORDS / 8; line++)
        if (((uint8_t *)region->marks[layer][page])[line]) __builtin_prefetch(words + 8 * line);
    for (int first = 0; first < WORDS; first += 64)
        for (uint64_t marks = region->marks[layer][page][first / 64]; marks; marks &= marks - 1) {
            int at = first + __builtin_ctzll(marks);
            sum += mix(words[at], at);
        }
    return sum;
}

EXPORT void watch_seal(struct watch *watch) {
    EACH_REGION(watch) {
        for (int layer = 0; layer < LAYERS; layer++)
            EACH_PAGE(region->used[layer][group])
                region->digests[layer][page] = digest(region, layer, page);
        for (int group = 0; group < GROUPS; group++) watch->pages += __builtin_popcountll(USED);
    }
}

/* Compares the pages that `watch_find_written` suspects. */
EXPORT int watch_is_intact(struct watch *watch, enum layer layer) {
    EACH_REGION(watch) EACH_PAGE(region->used[layer][group] & region->suspect[group])
        if (region->digests[layer][page] != digest(region, layer, page)) {
            drop_dicts(region, page, NULL);
            if (region->digests[layer][page] != digest(region, layer, page)) return 0;
        }
    return 1;
}
