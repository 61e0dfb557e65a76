// A hash table and a filter that are flat arrays, so they are stored and mapped like any result.
// exchange/index.py and others call these. They fetch memory ahead of its use, as NumPy can't.

#include <stdint.h>
#include <string.h>

#define EXPORT __attribute__((visibility("default")))
#define AHEAD 32  // rows
#define WIDTH 5   // slots

typedef int64_t number;

// One line of the cache. A word whose bucket is full goes on to the next.
typedef struct {
    number words[WIDTH];
    uint32_t groups[WIDTH];  // counted from 1, or 0 in an empty slot
    uint32_t offered;        // words, so it has passed some on if this is above WIDTH
} Bucket;

static inline uint64_t mixed(uint64_t word) {
    word = (word ^ word >> 32) * 0x9E3779B97F4A7C15;
    word = (word ^ word >> 29) * 0xBF58476D1CE4E5B9;
    return word ^ word >> 32;
}

static inline number home(number word, number size) { return (__uint128_t)mixed(word) * size >> 64; }

// With no branch on which slot has the word, since that could not be predicted.
static inline uint32_t group_of(number word, const Bucket *buckets, number at, number size) {
    for (;; at = at + 1 == size ? 0 : at + 1) {
        uint32_t group = 0;
#pragma GCC unroll 5
        for (int slot = 0; slot < WIDTH; slot++)
            group |= buckets[at].groups[slot] & -(uint32_t)(buckets[at].words[slot] == word);
        if ((group != 0) | (buckets[at].offered <= WIDTH)) return group;
    }
}

// Its group, which is a new one if the word is new.
static inline uint32_t add(number word, Bucket *buckets, number size, uint32_t *distinct) {
    number at = home(word, size);
    uint32_t group = group_of(word, buckets, at, size), slot;
    if (group) return group;
    while ((slot = buckets[at].offered++) >= WIDTH) at = at + 1 == size ? 0 : at + 1;
    buckets[at].words[slot] = word;
    return buckets[at].groups[slot] = ++*distinct;
}

// Numbers distinct words in the order in which they first come, and returns how many there are.
// The buckets are zeroed, and have more slots than there are words.
EXPORT number fill_buckets(
    number count, const number *words, Bucket *buckets, number size, uint32_t *groups
) {
    uint32_t distinct = 0;
    for (number row = 0; row < count; row++) {
        if (row + AHEAD < count) __builtin_prefetch(buckets + home(words[row + AHEAD], size));
        groups[row] = add(words[row], buckets, size, &distinct) - 1;
    }
    return distinct;
}

// The same, but lists them in `known`, and stops once it has `most`. Returns the rows that it took.
EXPORT number number_words(
    number count, const number *words, Bucket *buckets, number size, number *groups,
    number *known, uint32_t *distinct, number most
) {
    uint32_t found = *distinct;
    number row = 0;
    for (; row < count && found < most; row++) {
        if (row + AHEAD < count) __builtin_prefetch(buckets + home(words[row + AHEAD], size));
        known[found] = words[row];
        groups[row] = add(words[row], buckets, size, &found) - 1;
    }
    *distinct = found;
    return row;
}

// For words that each have one of the zeroed `places`. Returns how many are distinct.
EXPORT number number_range(
    number count, const number *words, number least, uint32_t *places, number *groups, number *known
) {
    uint32_t found = 0;
    for (number row = 0; row < count; row++) {
        if (row + AHEAD < count) __builtin_prefetch(places + (words[row + AHEAD] - least));
        uint32_t *place = places + (words[row] - least);
        if (!*place) known[found] = words[row], *place = ++found;
        groups[row] = *place - 1;
    }
    return found;
}

// Each word's number, or -1.
EXPORT void find_words(
    number count, const number *words, const Bucket *buckets, number size, number *groups
) {
    for (number row = 0; row < count; row++) {
        if (row + AHEAD < count) __builtin_prefetch(buckets + home(words[row + AHEAD], size));
        groups[row] = (number)group_of(words[row], buckets, home(words[row], size), size) - 1;
    }
}

// A Bloom filter in which each hash sets four bits of one word.
static inline uint64_t bits_of(uint64_t hash) {
    uint64_t mix = hash * 0x9E3779B97F4A7C15, bits = 0;
    for (int shift = 40; shift < 64; shift += 6) bits |= 1ULL << (mix >> shift & 63);
    return bits;
}

EXPORT void fill_filter(number count, const uint32_t *hashes, uint64_t *filter, uint64_t size) {
    for (number row = 0; row < count; row++) {
        if (row + AHEAD < count) __builtin_prefetch(filter + (hashes[row + AHEAD] * size >> 32));
        filter[hashes[row] * size >> 32] |= bits_of(hashes[row]);
    }
}

EXPORT void test_filter(
    number count, const uint32_t *hashes, const uint64_t *filter, uint64_t size, uint8_t *passes
) {
    for (number row = 0; row < count; row++) {
        if (row + AHEAD < count) __builtin_prefetch(filter + (hashes[row + AHEAD] * size >> 32));
        passes[row] = !(bits_of(hashes[row]) & ~filter[hashes[row] * size >> 32]);
    }
}

// Lets rows pass after all, while their labels have places to spare.
EXPORT void pass_spare(number count, const uint32_t *labels, uint8_t *spare, uint8_t *passes) {
    for (number row = 0; row < count; row++)
        if (spare[labels[row]] && !passes[row]) spare[labels[row]]--, passes[row] = 1;
}

// Mixes one more key into each row's hash.
EXPORT void hash_words(number count, const uint64_t *words, uint64_t *hashes) {
    for (number row = 0; row < count; row++) hashes[row] = mixed(hashes[row]) + words[row];
}

static inline uint64_t read_bytes(const uint8_t *from, size_t length) {
    uint64_t word = 0;
    memcpy(&word, from, length);
    return word;
}

// The same for text, whose row lies between two offsets.
EXPORT void hash_text(number count, const number *offsets, const uint8_t *text, uint64_t *hashes) {
    for (number row = 0; row < count; row++) {
        const uint8_t *from = text + offsets[row], *end = text + offsets[row + 1];
        number length = end - from;
        uint64_t hash = mixed(hashes[row] + length + 1), last = 0;
        for (; end - from > 8; from += 8) hash = mixed(hash + read_bytes(from, 8));
        if (length >= 8) last = read_bytes(end - 8, 8);
        else if (length >= 4) last = read_bytes(from, 4) << 32 | read_bytes(end - 4, 4);
        else if (length) last = from[0] << 16 | from[length / 2] << 8 | end[-1];
        hashes[row] = hash + last;
    }
}

// Sets to -1 each group whose text, among the known, is not its row's.
EXPORT void confirm_text(
    number count, const number *offsets, const uint8_t *text, const number *known_offsets,
    const uint8_t *known, number *groups
) {
    for (number row = 0; row < count; row++) {
        if (row + 2 * AHEAD < count) {
            __builtin_prefetch(known_offsets + groups[row + 2 * AHEAD]);
            number soon = groups[row + AHEAD];
            if (soon >= 0) __builtin_prefetch(known + known_offsets[soon]);
        }
        if (groups[row] < 0) continue;
        const number *own = offsets + row, *other = known_offsets + groups[row];
        number length = own[1] - own[0];
        if (length != other[1] - other[0] || memcmp(text + own[0], known + other[0], length))
            groups[row] = -1;
    }
}

#define ROTATED(word, bits) (word << bits | word >> (64 - bits))
#define SIP_ROUND                                                  \
    a += b, b = ROTATED(b, 13) ^ a, a = ROTATED(a, 32), c += d, d = ROTATED(d, 16) ^ c, \
    a += d, d = ROTATED(d, 21) ^ a, c += b, b = ROTATED(b, 17) ^ c, c = ROTATED(c, 32)
#define SIP_TAKE(word) d ^= word, SIP_ROUND, SIP_ROUND, a ^= word

// SipHash-2-4, by which pandas hashes text, and so Dask chooses a row's partition.
EXPORT void sip_text(
    number count, const number *offsets, const uint8_t *text, const uint64_t *key, uint64_t *hashes
) {
    for (number row = 0; row < count; row++) {
        const uint8_t *from = text + offsets[row], *end = text + offsets[row + 1];
        uint64_t a = key[0] ^ 0x736F6D6570736575, b = key[1] ^ 0x646F72616E646F6D;
        uint64_t c = key[0] ^ 0x6C7967656E657261, d = key[1] ^ 0x7465646279746573;
        uint64_t word, last = (uint64_t)(end - from) << 56;
        for (; end - from >= 8; from += 8) word = read_bytes(from, 8), SIP_TAKE(word);
        if (end - text >= 8) last |= read_bytes(end - 8, 8) >> 8 >> (56 - 8 * (end - from));
        else last |= read_bytes(from, end - from);
        SIP_TAKE(last), c ^= 0xFF, SIP_ROUND, SIP_ROUND, SIP_ROUND, SIP_ROUND;
        hashes[row] = a ^ b ^ c ^ d;
    }
}
