// Narrows arrays of numbers, without being told their type. system/packing.py calls these.
//
// Each frame of 4 KiB is read as words of 8, 4, 2 or 1 bytes, whichever makes it shortest. It is
// stored as a head, and then each word's distance from the least, in as few bits as they all need.
// The words may first be replaced by their steps, and decimal floats by whole numbers.
// Spill files hold this format, so it must not change.

#include <stdint.h>
#include <string.h>

#pragma GCC optimize("O3", "fp-contract=off")
#ifdef __x86_64__
#define WIDEST __attribute__((target_clones("avx2", "default")))
#else
#define WIDEST
#endif
#define EXPORT __attribute__((visibility("default")))
#define INLINE static inline __attribute__((always_inline))

#define FRAME 4096
#define LANES 32    // bytes that are worked on side by side; each word of them has its own bits
#define GLANCE 256  // bytes of a frame by which its form is chosen
#define PATIENCE 16 // frames for which a form is kept, unless it does worse than it did

typedef int64_t number;

typedef struct __attribute__((packed, may_alias)) {
    uint8_t word;    // in bytes; 0 if the frame follows as it is, right after this byte
    uint8_t steps;   // whether each word is counted from the one before
    uint8_t places;  // one more than a float's decimal places, or 0
    uint8_t zeros;   // low bits that all the distances lack
    uint8_t bits;
    uint64_t least, first;
} head;

INLINE number body_size(const head *form) { return FRAME / 8 / form->word * form->bits; }

#define WORD 8
#define U uint64_t
#define S int64_t
#include "words.h"
#define WORD 4
#define U uint32_t
#define S int32_t
#include "words.h"
#define WORD 2
#define U uint16_t
#define S int16_t
#include "words.h"
#define WORD 1
#define U uint8_t
#define S int8_t
#include "words.h"

#define BY_WORD(form, name, ...)                                                   \
    ((form)->word == 8   ? name##8(form, __VA_ARGS__)                              \
     : (form)->word == 4 ? name##4(form, __VA_ARGS__)                              \
     : (form)->word == 2 ? name##2(form, __VA_ARGS__)                              \
                         : name##1(form, __VA_ARGS__))

typedef double real __attribute__((aligned(1), may_alias));
static const double SCALES[] = {0, 1, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6};
#define MOST_PLACES 7
#define ROUNDER 0x1.8p52  // adding this leaves the nearest whole number in a float's low bits

// Whether `from_whole` would give back the very same bits. No NaN passes: CPUs differ on those.
INLINE int to_whole(const char *restrict from, number size, int places, char *restrict to) {
    uint64_t differences = 0;
    for (number at = 0; at < size / 8; at++) {
        union { double value; uint64_t bits; } whole, back, rounder = {ROUNDER};
        whole.value = ((real *)from)[at] * SCALES[places] + ROUNDER;
        back.value = (whole.value - ROUNDER) / SCALES[places];
        differences |= (back.bits ^ ((word8 *)from)[at]) | (whole.bits ^ rounder.bits) >> 52;
        ((word8 *)to)[at] = whole.bits;
    }
    return !differences;
}

INLINE void from_whole(char *frame, int places) {
    double scale = SCALES[places];
    for (int at = 0; at < FRAME / 8; at++)
        ((real *)frame)[at] = (((real *)frame)[at] - ROUNDER) / scale;
}

// Completes a form for these bytes. Gives the length of a frame in it, or FRAME if it is of no use.
INLINE number fit(head *form, const char *from, number size, char *wholes) {
    if (!form->word || (form->places && !to_whole(from, size, form->places, wholes))) return FRAME;
    BY_WORD(form, survey, form->places ? wholes : from, size);
    return body_size(form) < FRAME * 7 / 8 ? (number)sizeof(head) + body_size(form) : FRAME;
}

WIDEST static head choose(const char *from, char *wholes) {
    head best = {0};
    number shortest = FRAME;
    int places = to_whole(from, GLANCE, MOST_PLACES, wholes) || to_whole(from, GLANCE, 3, wholes);
    while (places && !to_whole(from, GLANCE, places, wholes)) places++;
    for (int word = places ? 16 : 8; word; word /= 2)
        for (int steps = 0; steps < 2; steps++) {
            head form = {word > 8 ? 8 : word, steps, word > 8 ? places : 0};
            number length = fit(&form, from, GLANCE, wholes) + steps * FRAME / 32;  // they are slower
            if (length < shortest) best = form, shortest = length;
        }
    return best;
}

WIDEST static number narrow_all(const char *from, number size, char *to) {
    char wholes[FRAME], *start = to;
    head form = {0};
    for (number usual = 0, left = 0; size >= FRAME; size -= FRAME, from += FRAME) {
        number length = fit(&form, from, FRAME, wholes);
        if (!left-- || length > usual + FRAME / 8) {
            head other = choose(from, wholes);
            if (fit(&other, from, FRAME, wholes) < length) form = other;
            usual = length = fit(&form, from, FRAME, wholes), left = PATIENCE;
        }
        if (length < FRAME) {
            *(head *)to = form;
            BY_WORD(&form, put, form.places ? wholes : from, to + sizeof(head));
            to += length;
        } else {
            *to++ = 0;
            to = (char *)memcpy(to, from, FRAME) + FRAME;
        }
    }
    memcpy(to, from, size);
    return to + size - start;
}

WIDEST static number widen_all(const char *from, number length, char *to, number size) {
    const char *end = from + length;
    for (; size >= FRAME; size -= FRAME, to += FRAME) {
        if (end - from > FRAME && !*from) {
            memcpy(to, from + 1, FRAME);
            from += 1 + FRAME;
            continue;
        }
        if (end - from < (number)sizeof(head)) return 0;
        head form = *(head *)from;
        from += sizeof(head);
        if (!form.word || form.word > 8 || form.word & (form.word - 1)) return 0;
        if (form.zeros + (form.bits ?: 1) > 8 * form.word || form.places > MOST_PLACES) return 0;
        if (end - from < body_size(&form)) return 0;
        BY_WORD(&form, get, from, to);
        if (form.places) from_whole(to, form.places);
        from += body_size(&form);
    }
    if (end - from != size) return 0;
    memcpy(to, from, size);
    return 1;
}

// Each call takes several, since a thread may wait longer for the GIL than a piece takes.
struct piece {
    number plain, size, narrowed, length;  // each an address, and its bytes
};

// Sets each one's length, which is at most one byte more for each frame.
EXPORT void narrow(struct piece *each, number count) {
    for (; count--; each++)
        each->length = narrow_all((const char *)each->plain, each->size, (char *)each->narrowed);
}

// Gives 0 if `narrow` can't have made these of so many bytes. It never leaves a range.
EXPORT int widen(const struct piece *each, number count) {
    for (; count--; each++)
        if (!widen_all((const char *)each->narrowed, each->length, (char *)each->plain, each->size))
            return 0;
    return 1;
}
