// A stable radix sort of text by its bytes, and a search, for exchange/texts.py.

#include <stdint.h>
#include <string.h>

#define AHEAD 16  // rows
#define FEW 24    // rows, which are sorted by insertion
#define STEP 7    // bytes of text in a word

typedef int64_t number;

// Its word is the next bytes of its text, and then how many are left: STEP + 1 if there are more.
typedef struct __attribute__((packed)) {
    uint64_t word;
    uint32_t row;
} Item;

typedef struct {
    const number *offsets;  // a row lies between two
    const uint8_t *text;
    uint64_t flip;  // every bit, for a descending order
} Column;

static void load(Item *items, number count, number depth, const Column *column) {
    const number *offsets = column->offsets;
    for (number at = 0; at < count; at++) {
        if (at + 2 * AHEAD < count) {
            __builtin_prefetch(offsets + items[at + 2 * AHEAD].row);
            __builtin_prefetch(column->text + offsets[items[at + AHEAD].row] + depth);
        }
        number start = offsets[items[at].row] + depth, left = offsets[items[at].row + 1] - start;
        uint64_t word = 0;
        for (int byte = 0; byte < STEP; byte++) word = word << 8 | (byte < left ? column->text[start + byte] : 0);
        items[at].word = (word << 8 | (left > STEP ? STEP + 1 : left)) ^ column->flip;
    }
}

static void insert_each(Item *items, number count) {
    for (number at = 1, to; at < count; at++) {
        Item item = items[at];
        for (to = at; to && items[to - 1].word > item.word; to--) items[to] = items[to - 1];
        items[to] = item;
    }
}

// Orders them by the eight bits from the highest in which they differ, and returns the lowest.
static int deal(Item *items, Item *spare, number count, uint64_t differing) {
    int shift = differing >> 8 ? 56 - __builtin_clzll(differing) : 0;
    uint32_t places[257] = {0};
    for (number at = 0; at < count; at++) places[(items[at].word >> shift & 255) + 1]++;
    for (int digit = 1; digit < 256; digit++) places[digit] += places[digit - 1];
    for (number at = 0; at < count; at++) spare[places[items[at].word >> shift & 255]++] = items[at];
    memcpy(items, spare, count * sizeof *items);
    return shift;
}

// Their texts agree up to `depth`. It calls itself only for half of them or fewer, so never deeply.
static void sort(Item *items, Item *spare, number count, number depth, const Column *column) {
    while (count > 1) {
        uint64_t differing = 0;
        for (number at = 1; at < count; at++) differing |= items[at].word ^ items[0].word;
        if (!differing) {
            if (((items[0].word ^ column->flip) & 255) <= STEP) return;
            load(items, count, depth += STEP, column);
            continue;
        }
        int shift = count > FEW ? deal(items, spare, count, differing) : (insert_each(items, count), 0);
        Item *end = items + count, *most = NULL;
        number in_most = 0;
        for (Item *run = items, *next; run < end; run = next) {
            for (next = run + 1; next < end && next->word >> shift == run->word >> shift;) next++;
            if (next - run > count / 2) most = run, in_most = next - run;
            else if (next - run > 1) sort(run, spare, next - run, depth, column);
        }
        items = most, count = in_most;
    }
}

// Reorders `rows`. There is room for two items for each.
__attribute__((visibility("default"))) void sort_text(
    number count, number *rows, const number *offsets, const uint8_t *text, number descends, Item *items
) {
    Column column = {offsets, text, descends ? UINT64_MAX : 0};
    for (number at = 0; at < count; at++) items[at].row = rows[at];
    load(items, count, 0, &column);
    sort(items, items + count, count, 0, &column);
    for (number at = 0; at < count; at++) rows[at] = items[at].row;
}

// How many of some sorted texts come before each row. With `is_right`, equal ones do.
__attribute__((visibility("default"))) void search_text(
    number count, const number *offsets, const uint8_t *text, number sorted, const number *its_offsets,
    const uint8_t *its_text, number is_right, number *places
) {
    for (number row = 0; row < count; row++) {
        number low = 0, length = offsets[row + 1] - offsets[row];
        for (number high = sorted; low < high;) {
            number middle = (low + high) / 2, start = its_offsets[middle], its = its_offsets[middle + 1] - start;
            number order = memcmp(its_text + start, text + offsets[row], its < length ? its : length);
            if ((order ? order : its - length) < is_right) low = middle + 1;
            else high = middle;
        }
        places[row] = low;
    }
}
