// Adds a column up by groups, with the steps that pandas takes. exchange/grouping.py calls these.
// pandas keeps four arrays of groups, and waits for memory in each. These fetch one line, ahead.

#include <stdint.h>

#define EXPORT __attribute__((visibility("default")))
#define AHEAD 32  // rows

typedef int64_t number;

// `totals` is zeroed, and begins with the rows that are in no group, whose number is -1.
#define SUM(name, type, adding)                                                                 \
    EXPORT void name(                                                                           \
        number count, const number *groups, const type *values, number step, type (*totals)[2] \
    ) {                                                                                         \
        for (number row = 0; row < count; row++) {                                              \
            if (row + AHEAD < count) __builtin_prefetch(totals + groups[row + AHEAD] + 1);      \
            type value = values[row * step], *total = totals[groups[row] + 1];                  \
            adding                                                                              \
        }                                                                                       \
    }

// Kahan's summation, which skips NaN.
#define COMPENSATED(type)                                  \
    if (value == value) {                                  \
        type part = value - total[1], sum = total[0] + part; \
        total[1] = sum - total[0] - part, total[0] = sum;  \
    }

SUM(sum_float64, double, COMPENSATED(double))
SUM(sum_float32, float, COMPENSATED(float))
SUM(sum_int64, uint64_t, total[0] += value;)
