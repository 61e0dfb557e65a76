/* Reads MessagePack where it lies. Whatever is not what was asked for raises ValueError. */
#include "table.h"

typedef struct { unsigned char *at, *end; } Reader;

/* Of an object whose bytes never change, and that the caller keeps. */
static inline Reader reader_of(Any packed) {
    Buffer view;
    checked(PyObject_GetBuffer(packed, &view, 0));
    Reader in = {(unsigned char *)view.bytes, (unsigned char *)view.bytes + view.size};
    return PyBuffer_Release(&view), in;
}

static inline void expect(bool holds) {
    if (!holds) throw(PyExc_ValueError, "a field is missing, or has the wrong type or range");
}

static inline Text read_raw(Reader *in, uint64_t size) {
    expect(size <= (uint64_t)(in->end - in->at));
    return (Text){(char *)(in->at += size) - size, size};
}

static inline uint64_t read_digits(Reader *in, int bytes) {
    uint64_t value = 0;
    for (unsigned char *at = (unsigned char *)read_raw(in, bytes).bytes; bytes--;) value = value << 8 | *at++;
    return value;
}

/* Takes the next byte only if it is this one. */
static inline bool read_if(Reader *in, int tag) { return in->at < in->end && *in->at == tag && ++in->at; }

/* Any whole number. One that is negative, or has over 63 bits, comes out negative. */
static inline i64 read_int(Reader *in) {
    int tag = read_digits(in, 1);
    if (tag < 0x80 || tag >= 0xe0) return (int8_t)tag;
    expect(0xcc <= tag && tag <= 0xd3);
    int bytes = 1 << (tag & 3);
    uint64_t value = bytes == 8 ? read_digits(in, 8) : read_digits(in, bytes);
    return tag >= 0xd0 && value >> (8 * bytes - 1) ? -1 : (i64)value;
}

static inline ssize_t read_list(Reader *in) {
    int tag = read_digits(in, 1);
    expect(tag >> 4 == 9 || tag == 0xdc || tag == 0xdd);
    ssize_t count = tag >> 4 == 9 ? tag & 15 : read_digits(in, 2 << (tag & 1));
    return expect(count <= in->end - in->at), count;
}

static inline Text read_text(Reader *in) {
    int tag = read_digits(in, 1);
    expect(tag >> 5 == 5 || (0xd9 <= tag && tag <= 0xdb));
    return read_raw(in, tag >> 5 == 5 ? tag & 31 : read_digits(in, 1 << (tag - 0xd9)));
}

static inline Text read_bytes(Reader *in) {
    int tag = read_digits(in, 1);
    expect(0xc4 <= tag && tag <= 0xc6);
    return read_raw(in, read_digits(in, 1 << (tag - 0xc4)));
}

/* Passes over so many values of any kind, and returns their bytes. */
static inline Text read_values(Reader *in, uint64_t left) {
    unsigned char *start = in->at;
    for (; left; left--) {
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
