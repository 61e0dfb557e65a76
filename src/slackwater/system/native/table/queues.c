/* Queue: a binary heap of tasks, by priority, then whether they are hurried, then by key. */
#include <stdlib.h>

#include "table.h"

#define UNHURRIED ((uint64_t)1 << 63)
typedef struct { i64 priority; uint64_t order; Task *task; } Place;
typedef struct {
    Object head;
    Any worker;
    Place *heap;
    ssize_t count, room;
    int state;
} Queue;

static Any queue_type;

static Queue *as_queue(Any object) {
    if (type_of(object) != queue_type && !PyType_IsSubtype(type_of(object), queue_type))
        throw(PyExc_TypeError, "not a Queue");
    if (!((Queue *)object)->worker) throw(PyExc_ValueError, "this Queue has not been set up");
    return object;
}

Any new_queue(Any worker) {
    Queue *queue = own(PyType_GenericAlloc(queue_type, 0));
    queue->worker = new_reference(worker), queue->state = QUEUED;
    return queue;
}

i64 priority_of(Task *task) {
    return task->options == None ? 0 : clamped(GET(task->options, priority), INT64_MAX);
}

static int compare(const void *one, const void *other) {
    const Place *a = one, *b = other;
    if (a->priority != b->priority) return a->priority > b->priority ? -1 : 1;
    return (a->order > b->order) - (a->order < b->order);
}

static void resize(Queue *queue, ssize_t room) {
    Place *heap = PyMem_Realloc(queue->heap, room * sizeof(Place));
    if (!heap) PyErr_NoMemory(), unwind();
    queue->heap = heap, queue->room = room;
}

void push(Any object, Task *task, bool hurried) {
    Queue *queue = as_queue(object);
    Place place = {priority_of(task), task->key | (hurried ? 0 : UNHURRIED), task};
    if (queue->count == queue->room) resize(queue, 2 * queue->room + 4);
    ssize_t at = queue->count++;
    for (; at && compare(&place, &queue->heap[(at - 1) / 2]) < 0; at = (at - 1) / 2)
        queue->heap[at] = queue->heap[(at - 1) / 2];
    queue->heap[at] = place;
    Py_IncRef(task), store(&task->worker, queue->worker);
}

NATIVE(Queue_push, 2) { return push(self, as_task(args[0]), truth(args[1])), None; }

static void sink(Queue *queue, ssize_t at, Place place) {
    Place *heap = queue->heap;
    for (ssize_t child; (child = 2 * at + 1) < queue->count; heap[at] = heap[child], at = child) {
        child += child + 1 < queue->count && compare(&heap[child + 1], &heap[child]) < 0;
        if (compare(&heap[child], &place) >= 0) break;
    }
    heap[at] = place;
}

void drop_first(Any object) {
    Queue *queue = as_queue(object);
    if (!queue->count) throw(PyExc_ValueError, "the queue is empty");
    Task *dropped = queue->heap[0].task;
    queue->count--, sink(queue, 0, queue->heap[queue->count]);
    Py_DecRef(dropped);
}

NATIVE(Queue_drop_first, 0) { return drop_first(self), None; }

static bool is_waiting(Queue *queue, Task *task) {
    if (task->state != queue->state || task->worker != queue->worker) return false;
    SCOPE;
    return task->worker == None || !listed(GET(task->worker, assigned), task->key);
}

/* In one pass, where dropping each from the front would take twenty steps. */
static void drop_departed(Queue *queue) {
    Place *heap = queue->heap;
    ssize_t count = queue->count, left = queue->count = 0;
    for (ssize_t at = 0; at < count; at++) {
        if (at + AHEAD < count) fetch(heap[at + AHEAD].task, 2);
        is_waiting(queue, heap[at].task) ? (void)(heap[left++] = heap[at]) : Py_DecRef(heap[at].task);
    }
    for (ssize_t at = (queue->count = left) / 2; at--;) sink(queue, at, heap[at]);
}

Task *first_in(Any object) {
    Queue *queue = as_queue(object);
    for (ssize_t dropped = 0; queue->count && !is_waiting(queue, queue->heap[0].task);)
        ++dropped > 4 + queue->count / 32 ? drop_departed(queue) : drop_first(queue);
    return queue->count ? queue->heap[0].task : NULL;
}

NATIVE(Queue_first, 0) { return first_in(self) ?: None; }

bool is_first_hurried(Any object) {
    Queue *queue = as_queue(object);
    return queue->count && !(queue->heap[0].order & UNHURRIED);
}

static void trim(Queue *queue) {
    while (queue->count && !is_waiting(queue, queue->heap[queue->count - 1].task))
        Py_DecRef(queue->heap[--queue->count].task);
}

NATIVE(Queue_trim, 0) { return trim(as_queue(self)), None; }

NATIVE(Queue_last, 1) {
    Queue *queue = as_queue(self);
    Any tasks = new_list();
    ssize_t sorted = 1, count = as_int(args[0]);
    while (sorted < queue->count && compare(&queue->heap[sorted - 1], &queue->heap[sorted]) <= 0) sorted++;
    if (sorted < queue->count) qsort(queue->heap, queue->count, sizeof(Place), compare);
    trim(queue);
    for (ssize_t at = queue->count - 1; at >= 0 && at >= queue->count - count; at--) {
        Place *place = &queue->heap[at];
        bool is_repeat = at + 1 < queue->count && place[1].task == place->task && !compare(place, place + 1);
        if (!is_repeat && is_waiting(queue, place->task)) append(tasks, place->task);
    }
    return tasks;
}

static ssize_t count_places(Queue *queue) { return queue->count; }

static void free_queue(Queue *queue) {
    while (queue->count) Py_DecRef(queue->heap[--queue->count].task);
    PyMem_Free(queue->heap), Py_DecRef(queue->worker), free_object(queue);
}

void define_queue(Any types) {
    static MemberDef fields[] = {
        {"_worker", T_OBJECT_EX, offsetof(Queue, worker), 0, NULL},
        {"_state", T_INT, offsetof(Queue, state), 0, NULL},
        {0},
    };
    TypeSlot slots[] = {{MP_LENGTH, count_places}, {TP_MEMBERS, fields}, {TP_DEALLOC, free_queue}, {0}};
    queue_type = define_type(types, &(TypeSpec){"slackwater.core.scheduler.placement.queues.Queue",
                                                sizeof(Queue), 0, BASE_TYPE, slots});
}
