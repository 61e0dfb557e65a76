// Copies past the cache, so the target's old bytes are never read from memory.

#include <stdint.h>
#include <string.h>
#ifdef __SSE2__
#include <emmintrin.h>
#endif

#define LINE 64

// libc does this only for far more than a cache's worth. Arm's cores do it by themselves.
__attribute__((visibility("default"))) void stream(char *to, const char *from, size_t size) {
#ifdef __SSE2__
    size_t at = -(uintptr_t)to % LINE;
    if (at < size) {
        memcpy(to, from, at);
        for (size_t end = at + (size - at) / LINE * LINE; at < end; at += sizeof(__m128i))
            _mm_stream_si128((__m128i *)(to + at), _mm_loadu_si128((const __m128i *)(from + at)));
        _mm_sfence();
        to += at, from += at, size -= at;
    }
#endif
    memcpy(to, from, size);
}
