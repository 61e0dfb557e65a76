/* Stores a payload as its differences from a *pattern*: that of an earlier task of its group and
 * batch. Such tasks differ in a few names and numbers, so a tenth of the bytes are left.
 *
 * The form is a series of pieces: a count of bytes to copy and where the pattern has them, in three
 * bytes together, and then a count of new bytes, and those. It never leaves this process. */
#define _GNU_SOURCE
#include <string.h>

#include "table.h"

enum { WORD = 8, NEAR = 3, HEAD = 4, MOST_NEW = 255, BITS = 12 };
_Static_assert(LONGEST_PATTERN < 1 << BITS, "a count and a place must each fit");

static bool agree(Text a, ssize_t at, Text b, ssize_t from) {
    return from >= 0 && at + WORD <= a.size && from + WORD <= b.size &&
           !memcmp(a.bytes + at, b.bytes + from, WORD);
}

/* Where the pattern has the payload's next word, or -1. It is most likely near `expected`. */
static ssize_t resume(Text payload, ssize_t at, Text pattern, ssize_t expected, bool searches) {
    for (int shift = 0; shift <= NEAR; shift++) {
        if (agree(payload, at, pattern, expected + shift)) return expected + shift;
        if (agree(payload, at, pattern, expected - shift)) return expected - shift;
    }
    if (!searches || at + WORD > payload.size) return -1;
    const char *found = memmem(pattern.bytes, pattern.size, payload.bytes + at, WORD);
    return found ? found - pattern.bytes : -1;
}

ssize_t abridge(Text payload, Text pattern, char *out, ssize_t room) {
    ssize_t size = 0;
    for (ssize_t at = 0, from = 0; at < payload.size;) {
        ssize_t same = 0, fresh = 0, next = -1;
        while (agree(payload, at + same, pattern, from + same)) same += WORD;
        while (at + same < payload.size && from + same < pattern.size &&
               payload.bytes[at + same] == pattern.bytes[from + same])
            same++;
        at += same;
        for (; at + fresh < payload.size && fresh < MOST_NEW; fresh++) {
            next = resume(payload, at + fresh, pattern, from + same + fresh, fresh % WORD == WORD - 1);
            if (next >= 0) break;
        }
        if (size + HEAD + fresh > room) return -1;
        uint32_t head = same | from << BITS | (uint32_t)fresh << 2 * BITS;
        memcpy(out + size, &head, HEAD), memcpy(out + size + HEAD, payload.bytes + at, fresh);
        size += HEAD + fresh, at += fresh, from = MAX(next, 0);
    }
    return size;
}

ssize_t restore(Text abridged, Text pattern, char *out) {
    ssize_t size = 0;
    for (ssize_t at = 0; at < abridged.size;) {
        uint32_t head;
        memcpy(&head, abridged.bytes + at, HEAD);
        ssize_t same = head % (1 << BITS), from = (head >> BITS) % (1 << BITS), fresh = head >> 2 * BITS;
        memcpy(out + size, pattern.bytes + from, same);
        memcpy(out + size + same, abridged.bytes + at + HEAD, fresh);
        size += same + fresh, at += HEAD + fresh;
    }
    return size;
}
