// The loops of numbers.c for words of one size: WORD bytes, U without a sign and S with one.

#define JOINED(name, size) name##size
#define SIZED(name, size) JOINED(name, size)
#define OWN(name) SIZED(name, WORD)

typedef U OWN(word) __attribute__((aligned(1), may_alias));
typedef U OWN(row) __attribute__((vector_size(LANES), aligned(1), may_alias));

INLINE void OWN(survey)(head *form, const char *from, number size) {
    const OWN(word) *words = (const void *)from;
    U any = form->steps ? words[1] - words[0] : words[0], varying = 0;
    S least = any, most = any;
#define NOTE(value)                           \
    {                                         \
        S each = (value);                     \
        least = each < least ? each : least;  \
        most = each > most ? each : most;     \
        varying |= each ^ any;                \
    }
    if (form->steps)
        for (number at = 1; at < size / WORD; at++) NOTE(words[at] - words[at - 1])
    else
        for (number at = 0; at < size / WORD; at++) NOTE(words[at])
    U span = (U)most - (U)least;
    form->least = (U)least, form->first = words[0];
    form->zeros = span ? __builtin_ctzll(varying) : 0;
    form->bits = span ? 64 - __builtin_clzll(span) - form->zeros : 0;
}

INLINE void OWN(put)(const head *form, const char *restrict from, char *restrict to) {
    int bits = form->bits, zeros = form->zeros, steps = form->steps, filled = 0;
    U least = form->least, before[LANES / WORD] = {form->first - least};
    memcpy(before + 1, from, LANES - WORD);
    OWN(row) *rows = (void *)to, pending = {0};
    for (int at = 0; bits && at < FRAME; at += LANES) {
        __builtin_prefetch(from + at + FRAME);
        OWN(row) row = *(OWN(row) *)(from + at) - least;
        if (steps) row -= *(OWN(row) *)(at ? from + at - WORD : (char *)before);
        row >>= zeros;
        pending |= row << filled;
        if ((filled += bits) >= 8 * WORD) {
            *rows++ = pending;
            filled -= 8 * WORD;
            pending = row >> (bits - filled - 1) >> 1;
        }
    }
}

INLINE void OWN(get)(const head *form, const char *restrict from, char *restrict to) {
    int bits = form->bits, zeros = form->zeros, left = 0;
    U least = form->least, mask = bits ? UINT64_MAX >> (64 - bits) : 0;
    const OWN(row) *rows = (const void *)from;
    OWN(row) pending = {0};
    for (int at = 0; at < FRAME; at += LANES) {
        OWN(row) row = pending;
        if (left < bits) {
            row |= *rows << left;
            pending = *rows++ >> (bits - left - 1) >> 1;
            left += 8 * WORD;
        } else
            pending >>= bits;
        left -= bits;
        *(OWN(row) *)(to + at) = ((row & mask) << zeros) + least;
    }
    OWN(word) *words = (void *)to;
    U sum = form->first - least;
    if (form->steps)
        for (int at = 0; at < FRAME / WORD; at++) words[at] = sum += words[at];
}

#undef WORD
#undef U
#undef S
