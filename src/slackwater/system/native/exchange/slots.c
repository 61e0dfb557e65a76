// A hash table that is one flat array, so that it can be stored and mapped like any result.
// dask_compat/lookups calls these. They fetch memory well ahead of its use, which NumPy can't.

#include <stdint.h>
#include <string.h>

#define EXPORT __attribute__((visibility("default")))
#define AHEAD 32  // rows

typedef int64_t number;

typedef struct __attribute__((packed)) {
    number word;
    uint32_t group;  // counted from 1, or 0 in an empty slot
} Slot;

static inline uint64_t mixed(uint64_t word) {
    word = (word ^ word >> 32) * 0x9E3779B97F4A7C15;
    word = (word ^ word >> 29) * 0xBF58476D1CE4E5B9;
    return word ^ word >> 32;
}

static inline number home(number word, number size) { return (__uint128_t)mixed(word) * size >> 64; }

// The slot that has the word, or the empty one where it belongs.
static inline number place(number word, const Slot *slots, number size) {
    number at = home(word, size);
    while (slots[at].word != word && slots[at].group) at = at + 1 == size ? 0 : at + 1;
    return at;
}

static inline void fetch(const Slot *slot) {
    __builtin_prefetch(slot);
    __builtin_prefetch((const char *)slot + 3 * sizeof(Slot));
}

// Numbers distinct words in the order in which they first come, and returns how many there are.
// The slots are zeroed, and outnumber the words.
EXPORT number fill_slots(
    number count, const number *words, Slot *slots, number size, uint32_t *groups
) {
    uint32_t distinct = 0;
    for (number row = 0; row < count; row++) {
        if (row + AHEAD < count) fetch(slots + home(words[row + AHEAD], size));
        Slot *slot = slots + place(words[row], slots, size);
        if (!slot->group) *slot = (Slot){words[row], ++distinct};
        groups[row] = slot->group - 1;
    }
    return distinct;
}

// Each word's number, or -1.
EXPORT void find_slots(
    number count, const number *words, const Slot *slots, number size, number *groups
) {
    for (number row = 0; row < count; row++) {
        if (row + AHEAD < count) fetch(slots + home(words[row + AHEAD], size));
        groups[row] = (number)slots[place(words[row], slots, size)].group - 1;
    }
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
