// Moves rows into a block's sections, and pieces out of them. exchange/native.py calls these.
//
// To scatter is to copy each row to its section's cursor, an address, and to move that on.

#include <stdint.h>
#include <string.h>

#include "spans.h"

#define EXPORT __attribute__((visibility("default")))
#define MOST_AXES 65  // numpy's 64, and the bytes of an item
#define FRAME_BYTES (2 * WORD)  // a section's length and checksum
#define HEADER_WORDS 3          // a piece's source, rows and number of buffers

EXPORT void tally(number count, const uint32_t *sections, const number *lengths, number *sums) {
    for (number row = 0; row < count; row++) sums[sections[row]] += lengths ? lengths[row] : 1;
}

#define SCATTER(WIDTH)                                         \
    for (number row = 0; row < count; row++, from += stride) { \
        char *to = cursors[sections[row]];                     \
        cursors[sections[row]] = to + WIDTH;                   \
        __builtin_prefetch(to + 64, 1);                        \
        memcpy(to, from, WIDTH);                               \
    }                                                          \
    return

EXPORT void scatter_fixed(
    number count, const uint32_t *sections, char **cursors, const char *from, number stride,
    number width
) {
    switch (width) {  // a constant width is copied without a call
        case 1: SCATTER(1);
        case 2: SCATTER(2);
        case 3: SCATTER(3);
        case 4: SCATTER(4);
        case 5: SCATTER(5);
        case 6: SCATTER(6);
        case 7: SCATTER(7);
        case 8: SCATTER(8);
        default: SCATTER(width);
    }
}

// The fewest bytes that hold each of these words, as a signed number.
EXPORT number narrowest(number count, const char *from, number stride) {
    number bits = 0;
    for (number row = 0; row < count && !(bits >> 55); row++, from += stride) {
        number word = word_at(from, 0);
        bits |= word ^ word >> 63;
    }
    return (64 - __builtin_clzll((uint64_t)bits << 1 | 1) + 7) / 8;
}

// Joins pieces of such numbers as whole words. Each piece has a width of its own.
EXPORT void join_words(
    number count, number *to, const char *base, const number *starts, const number *lengths,
    const number *rows
) {
    for (number at = 0; at < count; at++) {
        if (lengths[at] == WORD * rows[at]) {
            memcpy(to, base + starts[at], lengths[at]);
            to += rows[at];
            continue;
        }
        number width = lengths[at] / rows[at], unused = 8 * (WORD - width);
        // A number is the top of the word that ends with it. Its piece's header lies before it.
        const char *from = base + starts[at] + width - WORD;
        for (number left = rows[at]; left--; from += width) *to++ = word_at(from, 0) >> unused;
    }
}

EXPORT void scatter_spans(
    number count, const uint32_t *sections, char **cursors, const char *base, const number *starts,
    const number *lengths
) {
    for (number row = 0; row < count; row++) {
        char *to = cursors[sections[row]];
        cursors[sections[row]] = to + lengths[row];
        __builtin_prefetch(to + 128, 1);
        copy_span(to, (const char *)((intptr_t)base + starts[row]), lengths[row]);
    }
}

// Copies between a box of an array and its bytes in C order. Returns how many those are.
static number move_box(
    char *flat, char *box, number axes, const number *shape, const number *strides, int into_box
) {
    number run = 1, moved = 0, index[MOST_AXES];
    for (number axis = 0; axis < axes; axis++) {
        if (!shape[axis]) return 0;
        index[axis] = 0;
    }
    while (axes && (shape[axes - 1] == 1 || strides[axes - 1] == run)) run *= shape[--axes];
    for (;;) {
        memcpy(into_box ? box : flat + moved, into_box ? flat + moved : box, run);
        moved += run;
        number axis = axes - 1;
        for (; axis >= 0 && ++index[axis] == shape[axis]; axis--) {
            box -= (shape[axis] - 1) * strides[axis];
            index[axis] = 0;
        }
        if (axis < 0) return moved;
        box += strides[axis];
    }
}

EXPORT void scatter_boxes(
    number count, const uint32_t *sections, char **cursors, char *array, const number *corners,
    const number *shapes, const number *strides, number axes
) {
    for (number row = 0; row < count; row++, shapes += axes) {
        char **cursor = &cursors[sections[row]];
        *cursor += move_box(*cursor, array + corners[row], axes, shapes, strides, 0);
    }
}

EXPORT void fill_boxes(
    number count, char *base, const number *starts, char *array, const number *corners,
    const number *shapes, const number *strides, number axes
) {
    for (number row = 0; row < count; row++, shapes += axes)
        move_box(base + starts[row], array + corners[row], axes, shapes, strides, 1);
}

EXPORT void join_spans(
    number count, char *to, const char *base, const number *starts, const number *lengths
) {
    for (number at = 0; at < count; to += lengths[at++]) memcpy(to, base + starts[at], lengths[at]);
}

// Counts the pieces of sections that lie end to end, or gives -1 if one overruns its section.
// With `starts` and `sources`, it lists them too.
EXPORT number list_pieces(const char *base, number size, number *starts, number *sources) {
    number count = 0;
    for (number at = 0; at < size;) {
        if (size - at < FRAME_BYTES) return -1;
        number length = word_at(base + at, 0);
        if (length < 0 || length > size - (at += FRAME_BYTES)) return -1;
        for (number end = at + length; at < end; count++) {
            const char *piece = base + at;
            number words = (end - at) / WORD - HEADER_WORDS;
            number buffers = words < 0 ? 0 : word_at(piece, 2);
            if (buffers < 2 || buffers > words) return -1;
            if (starts) starts[count] = at, sources[count] = word_at(piece, 0);
            at += WORD * (HEADER_WORDS + buffers);
            for (number buffer = 0; buffer < buffers; buffer++, at += length)
                if ((length = word_at(piece, HEADER_WORDS + buffer)) < 0 || length > end - at)
                    return -1;
        }
    }
    return count;
}

// How many pieces, from the first, have its number of buffers, and the same bytes in the first two.
EXPORT number count_alike(number count, const char *base, const number *starts) {
    const char *first = base + starts[0];
    number head = WORD * (HEADER_WORDS + word_at(first, 2));
    number length = word_at(first, HEADER_WORDS) + word_at(first, HEADER_WORDS + 1);
    for (number at = 1; at < count; at++) {
        const char *piece = base + starts[at];
        if (memcmp(first + 2 * WORD, piece + 2 * WORD, 3 * WORD)) return at;
        if (memcmp(first + head, piece + head, length)) return at;
    }
    return count;
}
