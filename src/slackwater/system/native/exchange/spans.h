// Reads and copies bytes that need not be aligned.

#include <stdint.h>
#include <string.h>

#define WORD 8

typedef int64_t number;

static inline number word_at(const char *address, number index) {
    number word;
    memcpy(&word, address + WORD * index, WORD);
    return word;
}

// Short strings differ in length, which libc's branches would guess wrong. These words may overlap.
static inline void copy_span(char *to, const char *from, number length) {
    if (length < WORD || length > 4 * WORD) return (void)memcpy(to, from, length);
    number last = length - WORD, second = last < WORD ? last : WORD, third = last - second;
    memcpy(to, from, WORD), memcpy(to + second, from + second, WORD);
    memcpy(to + third, from + third, WORD), memcpy(to + last, from + last, WORD);
}
