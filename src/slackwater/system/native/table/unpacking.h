/* Reads MessagePack where it lies. After anything that is not what was asked for, the reader has
 * `failed`, and gives only zeros and empty texts. */
#include "table.h"

typedef struct { unsigned char *start, *at, *end; bool failed; } Reader;

/* Of an object whose bytes never change, and that the caller keeps. */
static inline int open_reader(Reader *in, Any packed) {
    Buffer view;
    if (PyObject_GetBuffer(packed, &view, 0) < 0) return -1;
    unsigned char *start = (unsigned char *)view.bytes;
    *in = (Reader){start, start, start + view.size, false};
    return PyBuffer_Release(&view), 0;
}

static inline bool expect(Reader *in, bool holds) {
    if (!holds) in->failed = true, in->at = in->end;
    return !in->failed;
}

static inline Text read_raw(Reader *in, uint64_t size) {
    if (!expect(in, size <= (uint64_t)(in->end - in->at))) size = 0;
    return (Text){(char *)(in->at += size) - size, size};
}

static inline uint64_t read_digits(Reader *in, int bytes) {
    uint64_t value = 0;
    Text digits = read_raw(in, bytes);
    for (int at = 0; at < digits.size; at++) value = value << 8 | (unsigned char)digits.bytes[at];
    return value;
}

/* Takes the next byte only if it is this one. */
static inline bool read_if(Reader *in, int tag) { return in->at < in->end && *in->at == tag && ++in->at; }

/* Any whole number. One that is negative, or has over 63 bits, comes out negative. */
static inline i64 read_int(Reader *in) {
    int tag = read_digits(in, 1);
    if (tag < 0x80 || tag >= 0xe0) return (int8_t)tag;
    if (!expect(in, 0xcc <= tag && tag <= 0xd3)) return 0;
    int bytes = 1 << (tag & 3);
    uint64_t value = bytes == 8 ? read_digits(in, 8) : read_digits(in, bytes);
    return tag >= 0xd0 && value >> (8 * bytes - 1) ? -1 : (i64)value;
}

static inline ssize_t read_list(Reader *in) {
    int tag = read_digits(in, 1);
    if (!expect(in, tag >> 4 == 9 || tag == 0xdc || tag == 0xdd)) return 0;
    ssize_t count = tag >> 4 == 9 ? tag & 15 : read_digits(in, 2 << (tag & 1));
    return expect(in, count <= in->end - in->at) ? count : 0;
}

static inline Text read_text(Reader *in) {
    int tag = read_digits(in, 1);
    if (!expect(in, tag >> 5 == 5 || (0xd9 <= tag && tag <= 0xdb))) return read_raw(in, 0);
    return read_raw(in, tag >> 5 == 5 ? tag & 31 : read_digits(in, 1 << (tag - 0xd9)));
}

static inline Text read_bytes(Reader *in) {
    int tag = read_digits(in, 1);
    if (!expect(in, 0xc4 <= tag && tag <= 0xc6)) return read_raw(in, 0);
    return read_raw(in, read_digits(in, 1 << (tag - 0xc4)));
}

/* Passes over so many values of any kind, and returns their bytes. */
static inline Text read_values(Reader *in, uint64_t left) {
    unsigned char *start = in->at;
    for (; left && !in->failed; left--) {
        int tag = read_digits(in, 1);
        switch (tag) {
        case 0x80 ... 0x8f: left += 2 * (tag & 15); break;
        case 0x90 ... 0x9f: left += tag & 15; break;
        case 0xa0 ... 0xbf: read_raw(in, tag & 31); break;
        case 0xc4 ... 0xc6: read_raw(in, read_digits(in, 1 << (tag - 0xc4))); break;
        case 0xc7 ... 0xc9: read_raw(in, 1 + read_digits(in, 1 << (tag - 0xc7))); break;
        case 0xca ... 0xd3: read_raw(in, 1 << (tag & 3)); break;
        case 0xd4 ... 0xd8: read_raw(in, 1 + (1 << (tag - 0xd4))); break;
        case 0xd9 ... 0xdb: read_raw(in, read_digits(in, 1 << (tag - 0xd9))); break;
        case 0xdc ... 0xdd: left += read_digits(in, 2 << (tag & 1)); break;
        case 0xde ... 0xdf: left += 2 * read_digits(in, 2 << (tag & 1)); break;
        }
    }
    return (Text){(char *)start, in->at - start};
}
