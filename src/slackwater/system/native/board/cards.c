/* The board: memory that a worker shares with its task processes. See core/worker/board.py.
 *
 * A card holds a task's order, and later its outcome. The first cards are offered to any process
 * of their suit. Each further one is the home of one process, for the tasks that it is dealt.
 *
 * An offer is taken or withdrawn by one compare-and-swap, and nobody ever waits. A process writes
 * its outcome and its choice before it swaps. So whenever it dies or is stopped, the worker can
 * tell which tasks it has ended, which one it has begun, and that it has touched no other.
 */
#include <stdatomic.h>
#include <stdint.h>
#include <string.h>

#define EXPORT __attribute__((visibility("default")))
#define PEEK(cell) atomic_load_explicit(&(cell), memory_order_relaxed)
#define POKE(cell, value) atomic_store_explicit(&(cell), value, memory_order_relaxed)

/* As in config/limits.py and system/board.py. No card has the number 0. */
enum { OFFERS = 1024, CARD_BYTES = 16384, BODY_BYTES = CARD_BYTES - 32, NEWS_BYTES = 11 };

struct card {
    _Atomic int32_t next; /* the offer that its process means to take next */
    uint32_t size, suit;
    /* Only in a home: */
    uint32_t process;
    uint32_t current;       /* its card, as far as the worker knows */
    _Atomic uint32_t heard; /* how many of its messages the worker has dealt with */
    uint32_t unused[2];
    char body[BODY_BYTES];
};

union board {
    struct {
        _Atomic int32_t ring_below; /* offers left */
        _Atomic uint32_t span;      /* no offer is at or past this */
        int32_t serial;
        /* A serial number while it is offered, then minus its taker's home, and then 0. */
        _Alignas(64) _Atomic int32_t state[OFFERS];
        _Atomic uint16_t rank[OFFERS];
    };
    struct card first;
};

static struct card *card_at(union board *board, int number) { return &board->first + number; }

static int span_of(union board *board) {
    uint32_t span = board->span;
    return span < OFFERS ? span : OFFERS;
}

static void write_body(struct card *card, const char *body, int size) {
    memcpy(card->body, body, card->size = size < BODY_BYTES ? size : BODY_BYTES);
}

/* For the worker. */

EXPORT void slackwater_deal(union board *board, int home, int process, const char *body, int size) {
    struct card *card = card_at(board, home);
    write_body(card, body, size);
    card->process = process, card->current = home, card->next = 0;
}

/* `fresh` has the number, suit and size of each new card. `order` has all that are on offer. */
EXPORT void slackwater_offer(union board *board, const int32_t *fresh, int fresh_count,
                             const char *bodies, const int32_t *order, int count) {
    int span = 0;
    for (int at = 0; at < count; at++) {
        POKE(board->rank[order[at]], at);
        if (order[at] >= span) span = order[at] + 1;
    }
    board->span = span;
    for (; fresh_count--; bodies += fresh[2], fresh += 3) {
        struct card *card = card_at(board, fresh[0]);
        write_body(card, bodies, fresh[2]);
        POKE(card->next, 0), card->suit = fresh[1];
        board->state[fresh[0]] = board->serial = board->serial % INT32_MAX + 1;
    }
}

EXPORT int slackwater_withdraw(union board *board, int number) {
    int32_t seen = board->state[number];
    return seen > 0 && atomic_compare_exchange_strong(&board->state[number], &seen, 0);
}

/* Has the next process ring that leaves fewer offers than this. Returns whether there is news.
 * A process swaps and then reads the mark, so one of us sees the other's write. */
EXPORT int slackwater_listen(union board *board, int ring_below) {
    board->ring_below = ring_below;
    for (int at = 1, span = span_of(board); at < span; at++)
        if (board->state[at] < 0) return 1;
    return 0;
}

static char *put_number(char *to, uint8_t tag, uint32_t number) {
    *to++ = tag;
    for (int shift = 24; shift >= 0; shift -= 8) *to++ = number >> shift;
    return to;
}

/* Lists in msgpack, as far as there is room, each step from one card to the next: the process, its
 * new card and the old one's body. Returns the list's size, or 0. A task may have written anywhere
 * on the board, so no number there is trusted as an index. */
EXPORT int slackwater_collect(union board *board, uint32_t cards, char *news, int room) {
    char *to = news + 5;
    uint32_t count = 0;
    for (int at = 1, span = span_of(board); at < span; at++) {
        int32_t taken = board->state[at];
        if (taken >= 0 || -(uint32_t)taken >= cards) continue;
        struct card *home = card_at(board, -taken);
        for (uint32_t current; (current = home->current) < cards;) {
            struct card *card = card_at(board, current);
            uint32_t next = card->next, size = card->size;
            if (next >= OFFERS || board->state[next] != taken || size > BODY_BYTES) break;
            if (card->next != next) continue; /* it took that one only later */
            if (to + NEWS_BYTES + size > news + room) goto full;
            *to++ = (char)0x93;
            to = put_number(put_number(to, 0xce, home->process), 0xce, next);
            to = (char *)memcpy(to, card->body, size) + size;
            POKE(board->state[next], 0), home->current = next, count++;
        }
    }
full:
    put_number(news, 0xdd, count);
    return count ? to - news : 0;
}

/* For a task process. */

/* Writes a task's outcome, and takes the first offer if that is of this suit. It takes none while
 * one of the messages that it has `sent` is unheard, which would pass for the next task's.
 * Returns 0, or the new card << 16 | its size << 1 | whether to ring. */
EXPORT int slackwater_go_on(union board *board, int home, int number, const char *body, int size,
                            uint32_t suit, uint32_t sent) {
    struct card *card = card_at(board, number);
    write_body(card, body, size);
    if (!suit || size > BODY_BYTES || card_at(board, home)->heard != sent) return 0;
    for (;;) {
        int32_t first = 0, serial = 0, least = INT32_MAX, left = -1;
        for (int at = 1, span = span_of(board); at < span; at++) {
            int32_t state = board->state[at], rank = PEEK(board->rank[at]);
            left += state > 0;
            if (state > 0 && rank < least) first = at, serial = state, least = rank;
        }
        if (!first || card_at(board, first)->suit != suit) return 0;
        card->next = first;
        if (!atomic_compare_exchange_strong(&board->state[first], &serial, -home)) continue;
        int rings = left < board->ring_below && atomic_exchange(&board->ring_below, 0);
        return first << 16 | card_at(board, first)->size << 1 | rings;
    }
}
