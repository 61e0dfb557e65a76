// Turns a column into fewer bytes, and pieces of such columns back. See exchange/encodings.py.

#include <stdint.h>
#include <string.h>

#include "spans.h"

#define EXPORT __attribute__((visibility("default")))

// A word is `base + step * n`, or if there is a `scale`, the float `n / scale`.
typedef struct {
    number base, step, scale, missing;
} Rule;

// The code 0 is kept for the missing word.
static inline number word_of(number code, Rule rule) {
    number n = code - (code > 0), word = (uint64_t)rule.base + (uint64_t)rule.step * n;
    if (rule.scale) memcpy(&word, &(double){(double)n / rule.scale}, WORD);
    return code ? word : rule.missing;
}

// Returns 0 if some word would not come back with the same bits.
EXPORT number encode_words(number count, const char *from, number stride, Rule *given, number *to) {
    Rule rule = *given;
    for (number row = 0; row < count; row++, from += stride) {
        number word = word_at(from, 0), n = (uint64_t)word - rule.base;
        if (rule.scale) {
            double value;
            memcpy(&value, from, WORD);
            value = value * rule.scale + __builtin_copysign(0.5, value);
            n = __builtin_fabs(value) < 0x1p62 ? (number)value : 0;
        } else if (rule.step > 1) n /= rule.step;
        to[row] = word == rule.missing ? 0 : (number)((uint64_t)n + (n >= 0));
        if (word_of(to[row], rule) != word) return 0;
    }
    return 1;
}

// In place. A piece with no rule has its words already.
EXPORT void decode_words(
    number count, number *words, const number *rows, const char *base, const number *starts,
    const number *lengths
) {
    for (number at = 0; at < count; words += rows[at++]) {
        if (lengths[at] != sizeof(Rule)) continue;
        Rule rule;
        memcpy(&rule, base + starts[at], sizeof rule);
        for (number row = 0; row < rows[at]; row++) words[row] = word_of(words[row], rule);
    }
}

// How many bytes all the rows that are not empty begin with. `first` is such a row's start.
EXPORT number common_prefix(number count, const number *offsets, const char *text, number first) {
    number length = offsets[count] - first;
    for (number row = 0; row < count && length; row++) {
        number own = offsets[row + 1] - offsets[row], same = 0;
        const char *from = text + offsets[row];
        if (!own) continue;
        if (own < length) length = own;
        while (same + WORD <= length && word_at(from + same, 0) == word_at(text + first + same, 0))
            same += WORD;
        while (same < length && from[same] == text[first + same]) same++;
        length = same;
    }
    return length;
}

// Packs what follows each row's prefix, two symbols to a byte. `places` has each byte's place in
// the alphabet, or 16. Returns 0 if a byte is not in it.
EXPORT number pack_tails(
    number count, const number *offsets, const uint8_t *text, number prefix, const uint8_t *places,
    uint8_t *packed, number *starts
) {
    uint8_t seen = 0, *to = packed;
    *starts++ = 0;
    for (number row = 0; row < count && seen < 16; row++) {
        number at = offsets[row] + prefix, end = offsets[row + 1];
        for (; at + 1 < end; at += 2) {
            uint8_t low = places[text[at]], high = places[text[at + 1]];
            seen |= low | high, *to++ = low | high << 4;
        }
        if (at < end) seen |= *to++ = places[text[at]];
        *starts++ = to - packed;
    }
    return seen < 16;
}

#define STRIDE 16

typedef enum { DICTIONARY, PREFIX, PACKED } Way;

// Is followed by `entries` + 1 offsets, and then by the entries' bytes.
typedef struct {
    number plain_size, way, entries;
    char alphabet[16];
} Table;

// Writes one piece's text and its rows' ends. Returns 0 unless that fills it exactly to `limit`.
static int decode_piece(
    const char *stored, number rows, number *ends, const char *tails, number tail_bytes,
    char *text, number at, number limit
) {
    Table table;
    memcpy(&table, stored, sizeof table);
    const char *offsets = stored + sizeof table, *entries = offsets + WORD * (table.entries + 1);
    char first[STRIDE] = {0};  // the start of the prefix. A dictionary has no tails, and so no room
    memcpy(first, entries, word_at(offsets, 1) < STRIDE ? word_at(offsets, 1) : STRIDE);
    uint16_t pairs[256];
    for (int byte = 0; table.way == PACKED && byte < 256; byte++)
        pairs[byte] = (uint8_t)table.alphabet[byte & 15] | (uint8_t)table.alphabet[byte >> 4] << 8;
    for (number row = 0; row < rows; ends[row++] = at) {
        number code = table.way == DICTIONARY ? ends[row] : 0;
        if (table.way != DICTIONARY && !ends[row]) continue;  // it is empty, and lacks the prefix
        if (code < 0 || code >= table.entries) return 0;
        number start = word_at(offsets, code), length = word_at(offsets, code + 1) - start;
        number tail = table.way == DICTIONARY ? 0 : ends[row] - length;
        number taken = table.way == PACKED ? (tail + 1) / 2 : tail;
        if (tail < 0 || length + tail > limit - at || (tail_bytes -= taken) < 0) return 0;
        char *to = text + at + length;
        // Strides spare the branches on lengths. They pass the row's end, so need room.
        int has_room = limit - at >= length + tail + STRIDE && tail_bytes >= STRIDE;
        if (has_room && length <= STRIDE) memcpy(text + at, first, STRIDE);
        else copy_span(text + at, entries + start, length);
        if (table.way == PREFIX) copy_span(to, tails, tail);
        else if (has_room)
            for (number done = 0; done < taken; done += STRIDE / 2) {
#pragma GCC unroll 8
                for (number pair = done; pair < done + STRIDE / 2; pair++)
                    memcpy(to + 2 * pair, pairs + (uint8_t)tails[pair], 2);
            }
        else
            for (number byte = 0; byte < tail; byte++)
                to[byte] = pairs[(uint8_t)tails[byte / 2]] >> byte % 2 * 8;
        tails += taken, at += length + tail;
    }
    return at == limit;
}

// `ends` has each row's number, and gets its end in `text`. `pieces` has six words for each: its
// rows, its end in `text`, and the start and length of its table and of its tails.
EXPORT number decode_text(
    number count, const number *pieces, const char *base, number *ends, char *text
) {
    for (number at = 0; count--; ends += pieces[0], at = pieces[1], pieces += 6) {
        const char *table = base + pieces[2], *tails = base + pieces[4];
        if (!pieces[3]) {
            memcpy(text + at, tails, pieces[5]);
            for (number row = 0; row < pieces[0]; row++) ends[row] = at += ends[row];
            if (at != pieces[1]) return 0;
        } else if (!decode_piece(table, pieces[0], ends, tails, pieces[5], text, at, pieces[1]))
            return 0;
    }
    return 1;
}
