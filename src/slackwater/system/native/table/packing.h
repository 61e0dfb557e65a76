/* Writes MessagePack, for runs and facts, which would otherwise be objects only to be encoded. */
#include <string.h>

#include "table.h"

typedef struct { char *bytes; ssize_t size, room; } Packer;

/* It begins on the stack. Whatever it grows into is owned by the SCOPE of that moment. */
#define PACKER(name) \
    char name##_space[2048]; \
    Packer *name = &(Packer){name##_space, 0, sizeof name##_space}

static inline char *extend(Packer *out, ssize_t size) {
    if (out->size + size > out->room) {
        Text larger = text_of(own(PyBytes_FromStringAndSize(NULL, 2 * out->size + size + 1024)));
        out->bytes = memcpy(larger.bytes, out->bytes, out->size), out->room = larger.size;
    }
    return out->bytes + (out->size += size) - size;
}

static inline void pack_raw(Packer *out, Text text) { memcpy(extend(out, text.size), text.bytes, text.size); }

static inline void pack(Packer *out, int tag, uint64_t value, int bytes) {
    char *at = extend(out, 1 + bytes);
    for (*at++ = tag; bytes--;) *at++ = value >> 8 * bytes;
}

static inline void pack_none(Packer *out) { pack(out, 0xc0, 0, 0); }
static inline void pack_bool(Packer *out, bool value) { pack(out, 0xc2 + value, 0, 0); }

static inline void pack_int(Packer *out, i64 value) {
    if (0 <= value && value < 128) return pack(out, value, 0, 0);
    value == (int32_t)value ? pack(out, 0xd2, value, 4) : pack(out, 0xd3, value, 8);
}

static inline void pack_real(Packer *out, double value) {
    uint64_t bits;
    memcpy(&bits, &value, sizeof bits), pack(out, 0xcb, bits, 8);
}

static inline void pack_bytes(Packer *out, Text text) {
    text.size < 256 ? pack(out, 0xc4, text.size, 1) : pack(out, 0xc6, text.size, 4);
    pack_raw(out, text);
}

/* Its items follow. */
static inline void pack_list(Packer *out, ssize_t count) {
    count < 16 ? pack(out, 0x90 + count, 0, 0) : pack(out, 0xdd, count, 4);
}
