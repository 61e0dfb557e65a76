/* Lays out a large value, as it loads, for the forks that will read it.
 *
 * Reading an object writes to its reference count, so a fork copies its page. Each kind of object
 * gets chunks of its own, so that such a page holds nothing else. Numbers are then made immortal.
 * Their counts mean nothing after that, and forks can share their pages for writing.
 */
#include "live.h"

#include <string.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#define MOST_CHUNKS (((uintptr_t)1 << 48) / CHUNK)
#define LARGEST 512      /* of a block */
#define FEW_BLOCKS 16384 /* of a kind, which are left to Python */
#define KINDS 1024
#define COLLAPSE 25      /* for madvise */
#define FREED ((void *)1) /* in place of a type */

struct allocator {
    void *context, *(*malloc)(void *, size_t), *calloc, *(*realloc)(void *, void *, size_t);
    void (*free)(void *, void *);
};
struct arenas { void *context, *(*allocate)(void *, size_t), *free; };
extern void PyMem_GetAllocator(int, struct allocator *), PyMem_SetAllocator(int, struct allocator *);
extern void PyObject_GetArenaAllocator(struct arenas *), PyObject_SetArenaAllocator(struct arenas *);
enum { OBJECTS = 2 };

struct block { union { intptr_t references; struct block *next; }; void *type; };
struct chunk { struct chunk *older; struct block *freed; uintptr_t size, used, live, is_filling; };
struct kind { uintptr_t name, blocks; struct chunk *filling; };

static struct allocator python;
static struct arenas python_arenas;
static struct chunk *newest;
static struct kind kinds[KINDS];
static uint64_t *ours; /* a bit for each CHUNK of the address space */
static struct slab arenas, chunks;

static void *allocate_arena(void *context, size_t size) {
    return (load_threads ? take(&arenas, size) : NULL) ?: python_arenas.allocate(context, size);
}

static struct chunk *chunk_of(void *block) {
    uintptr_t index = (uintptr_t)block / CHUNK;
    return index < MOST_CHUNKS && ours[index / 64] >> index % 64 & 1 ? (void *)(index * CHUNK) : NULL;
}

static void finish(struct kind *kind) {
    struct chunk *chunk = kind->filling;
    if (!chunk) return;
    uintptr_t used = chunk->used + -chunk->used % getpagesize();
    madvise((void *)chunk + used, CHUNK - used, MADV_DONTNEED);
    chunk->is_filling = 0, kind->filling = NULL;
}

/* A block's type is not set yet, but the code that asks for it tells as much. */
static void *allocate(void *context, size_t size) {
    if (!load_threads || !size) return python.malloc(context, size);
    if (size > LARGEST) return in_huge_pages(python.malloc(context, size), size);
    uintptr_t rounded = size + -size % 16;
    uintptr_t name = (uintptr_t)__builtin_return_address(0) << 10 | rounded;
    struct kind *kind = &kinds[mix(name, 0) % (KINDS - 1)];
    kind += kind->name && kind->name != name;
    if ((kind->name = kind->name ?: name) != name || ++kind->blocks < FEW_BLOCKS)
        return python.malloc(context, size);
    struct chunk *chunk = kind->filling;
    if (!chunk || !(chunk->freed || chunk->used + rounded <= CHUNK)) {
        finish(kind);
        if (!(chunk = take(&chunks, CHUNK))) return python.malloc(context, size);
        *chunk = (struct chunk){newest, NULL, rounded, sizeof *chunk, 0, 1};
        ADD(ours, (uintptr_t)chunk / CHUNK);
        newest = kind->filling = chunk;
    }
    struct block *block = chunk->freed;
    if (block) chunk->freed = block->next;
    else block = (void *)chunk + (chunk->used += chunk->size) - chunk->size;
    chunk->live++;
    return block;
}

static void release(void *context, void *given) {
    struct chunk *chunk = chunk_of(given), **link = &newest;
    struct block *block = given;
    if (!chunk) return python.free(context, given);
    block->next = chunk->freed, block->type = FREED, chunk->freed = block;
    if (--chunk->live || chunk->is_filling) return;
    while (*link != chunk) link = &(*link)->older;
    *link = chunk->older;
    ours[(uintptr_t)chunk / CHUNK / 64] ^= 1ULL << (uintptr_t)chunk / CHUNK % 64;
    munmap(chunk, CHUNK);
}

static void *reallocate(void *context, void *block, size_t size) {
    struct chunk *chunk = chunk_of(block);
    if (!chunk) return python.realloc(context, block, size);
    void *moved = python.malloc(context, size);
    if (moved) memcpy(moved, block, size < chunk->size ? size : chunk->size), release(context, block);
    return moved;
}

static void install(void) {
    PyMem_GetAllocator(OBJECTS, &python);
    PyObject_GetArenaAllocator(&python_arenas);
    struct allocator blocks = {python.context, allocate, python.calloc, reallocate, release};
    struct arenas huge = {python_arenas.context, allocate_arena, python_arenas.free};
    PyMem_SetAllocator(OBJECTS, &blocks);
    PyObject_SetArenaAllocator(&huge);
}

/* With 0 `cores` when the load has ended. */
EXPORT void heap_set_loading(int cores) {
    if (!ours && (ours = reserve(MOST_CHUNKS / 8))) install();
    load_threads = cores;
    trim(&arenas), trim(&chunks);
    for (struct kind *kind = kinds; kind < kinds + KINDS; kind++) finish(kind);
    memset(kinds, 0, sizeof kinds);
}

#define EACH_BLOCK(chunk) \
    for (struct block *block = (void *)(chunk + 1); (void *)block < (void *)chunk + chunk->used; \
         block = (void *)block + chunk->size) \
        if (block->type != FREED)

/* A block in one of Python's own free lists has no count, or a link in its place. */
static int has_only_numbers(struct chunk *chunk, void **types) {
    EACH_BLOCK(chunk) {
        void **type = types;
        while (*type && *type != block->type) type++;
        if (!*type || block->references < 1 || block->references >> 31) return 0;
    }
    return chunk->live > 0;
}

static int share(struct chunk *chunk, int file, off_t offset, intptr_t immortal) {
    void *copy = take(&chunks, CHUNK);
    long how = MAP_SHARED | MAP_FIXED; /* past the gate, which would charge each fork for it */
    if (!copy || ftruncate(file, offset + CHUNK)) return 0;
    if (syscall(SYS_mmap, copy, CHUNK, PROT_READ | PROT_WRITE, how, file, offset) == -1) return 0;
    *(char *)copy = 0; /* only a range that has a page already is collapsed */
    madvise(copy, CHUNK, COLLAPSE);
    EACH_BLOCK(chunk) block->references = immortal;
    memcpy(copy, chunk, chunk->used);
    return mremap(copy, CHUNK, CHUNK, MREMAP_MAYMOVE | MREMAP_FIXED, chunk) != MAP_FAILED;
}

/* Moves the chunks that hold only these `types` to a file in memory, and tells `charge` of each. */
EXPORT void heap_share_numbers(int file, void **types, intptr_t immortal, void (*charge)(int64_t)) {
    off_t size = 0;
    for (struct chunk **link = &newest, *chunk; (chunk = *link);) {
        if (!has_only_numbers(chunk, types)) {
            link = &chunk->older;
            continue;
        }
        if (!share(chunk, file, size, immortal)) return;
        *link = chunk->older;
        size += CHUNK;
        charge(CHUNK);
    }
}
