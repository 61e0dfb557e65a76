/* Serves values that stay loaded from task to task. The Python side is task/live.
 *
 * To tell whether such a value has changed, from the words of memory that make it up:
 *   walk.c     marks those words, which never include a reference count
 *   instances.c does so for attributes that are in no dict
 *   words.c    keeps the marks, and a digest of each page's marked words
 *   written.c  finds the pages that were written to, as only those need comparing
 *   undo.c     takes dicts and lists instead, if tasks are known to change them
 *
 * To load one:
 *   heap.c     lays its objects out so that forks copy few of them
 *   slabs.c    provides the pages
 *
 * One build serves every Python, so it uses no Python header.
 */
#define _GNU_SOURCE
#include <pthread.h>
#include <stddef.h>
#include <stdint.h>

#define EXPORT __attribute__((visibility("default")))
#define WORDS 512 /* in a page here, whatever the kernel's are */
#define PAGES 512 /* in a region */
#define PAGE_BYTES (8 * WORDS)
#define REGION_BYTES ((uintptr_t)PAGE_BYTES * PAGES)
#define REMEMBERED 61 /* regions, that are found without a search */
#define GROUPS (PAGES / 64)

/* Layouts, here and in the other files, are those of Python 3.11 to 3.14. */
typedef struct { intptr_t references; void *type; } Object;
typedef struct { Object head; intptr_t length; Object **items; } List;
typedef struct { Object head; intptr_t used, version; void *keys; uint8_t *values; } Dict;

extern const unsigned long Py_Version;
extern void Py_DecRef(Object *);
extern int PyList_Append(List *, Object *), PyDict_Next(Object *, intptr_t *, Object **, Object **);
extern unsigned long PyType_GetFlags(void *);
enum { IS_DICT = 1 << 29 };

/* Objects themselves, and the memory that they point to, which is there only while they do. */
enum layer { HEADS, TABLES, LAYERS };

typedef uint64_t Pages[GROUPS]; /* a bit for each */

struct region {
    uintptr_t base;
    Pages used[LAYERS], suspect;
    uint64_t digests[LAYERS][PAGES], marks[LAYERS][PAGES][WORDS / 64];
    uint64_t instances[PAGES][WORDS / 64]; /* see instances.c */
};

struct watch {
    int64_t pages, count, checks, faults, forks;
    int inherited; /* from a parent that is still there */
    int protected; /* the kernel notes writes to its pages */
    int cleared;   /* the suspects were protected before the last check, which they passed */
    struct region **regions; /* in order of address */
    struct region *latest[REMEMBERED];
    struct watch *next;
};

#define EACH_REGION(watch) \
    for (struct region **each = (watch)->regions, *region; \
         each < (watch)->regions + (watch)->count && (region = *each); each++)
/* `bits` is an expression of `group`. */
#define EACH_PAGE(bits) \
    for (int group = 0; group < GROUPS; group++) \
        for (uint64_t left = (bits), page; left && (page = 64 * group + __builtin_ctzll(left), 1); \
             left &= left - 1)
#define USED (region->used[HEADS][group] | region->used[TABLES][group])
#define ADD(pages, page) ((pages)[(page) / 64] |= 1ULL << (page) % 64)

extern struct watch *watches;

struct region *find_region(struct watch *watch, uintptr_t address);
EXPORT int watch_mark(struct watch *watch, enum layer layer, uintptr_t start, int64_t size);
int mark_bare_table(struct watch *watch, Object *object);
void drop_dicts(struct region *region, int page, List *rest);
uint64_t mix(uint64_t word, uint64_t place);

#define CHUNK ((uintptr_t)2 << 20)

#define MOST_HELPERS 7

struct touching { char *_Atomic next, *end; int count; pthread_t helpers[MOST_HELPERS]; };
struct slab { char *next, *end; int count; /* of slabs, in this load */ struct touching ahead; };

extern int load_threads; /* that the load may use, or 0 between loads */

void *reserve(size_t size);
void *take(struct slab *slab, size_t size);
void trim(struct slab *slab);
void *in_huge_pages(char *block, size_t size);
