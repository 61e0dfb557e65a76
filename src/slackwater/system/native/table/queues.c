/* Queue: a binary heap of tasks, by priority, then whether they are hurried, then by key. */
#include <stdlib.h>

#include "table.h"

#define UNHURRIED ((uint64_t)1 << 63)
enum { AHEAD = 16 };
typedef struct { i64 priority; uint64_t order; Task *task; } Place;
typedef struct {
    Object head;
    Any worker, window;
    Place *heap;
    ssize_t count, room;
    int state;
} Queue;

static Any priority_name;

static int compare(const void *one, const void *other) {
    const Place *a = one, *b = other;
    if (a->priority != b->priority) return a->priority > b->priority ? -1 : 1;
    return (a->order > b->order) - (a->order < b->order);
}

/* A client chose it, so it may have more than 64 bits. */
static int read_priority(Any options, i64 *priority) {
    int overflow;
    OWNED number = PyObject_GetAttr(options, priority_name);
    if (!number) return -1;
    *priority = PyLong_AsLongLongAndOverflow(number, &overflow);
    if (overflow) *priority = overflow * INT64_MAX;
    return PyErr_Occurred() ? -1 : 0;
}

static Any push(Queue *queue, Any const *args, ssize_t count) {
    if (count != 2 || type_of(args[0]) != task_type) return wrong_type("a task and a bool");
    Task *task = args[0];
    Place place = {0, task->key | (args[1] == True ? 0 : UNHURRIED), task};
    if (task->options != None && read_priority(task->options, &place.priority) < 0) return NULL;
    if (queue->count == queue->room) {
        Place *heap = PyMem_Realloc(queue->heap, (2 * queue->room + 4) * sizeof(Place));
        if (!heap) return PyErr_NoMemory();
        queue->heap = heap, queue->room = 2 * queue->room + 4;
    }
    ssize_t at = queue->count++;
    for (; at && compare(&place, &queue->heap[(at - 1) / 2]) < 0; at = (at - 1) / 2)
        queue->heap[at] = queue->heap[(at - 1) / 2];
    queue->heap[at] = place;
    Py_IncRef(task), store(&task->worker, queue->worker);
    return new_reference(None);
}

static void sink(Queue *queue, ssize_t at, Place place) {
    Place *heap = queue->heap;
    for (ssize_t child; (child = 2 * at + 1) < queue->count; heap[at] = heap[child], at = child) {
        child += child + 1 < queue->count && compare(&heap[child + 1], &heap[child]) < 0;
        if (compare(&heap[child], &place) >= 0) break;
    }
    heap[at] = place;
}

static void pop(Queue *queue) {
    Task *dropped = queue->heap[0].task;
    queue->count--, sink(queue, 0, queue->heap[queue->count]);
    Py_DecRef(dropped);
}

static Any drop_first(Queue *queue, Any unused) {
    if (!queue->count) return PyErr_Format(PyExc_ValueError, "the queue is empty");
    return pop(queue), new_reference(None);
}

static bool is_waiting(Queue *queue, Task *task) {
    if (task->state != queue->state || task->worker != queue->worker) return false;
    return !queue->window || type_of(queue->window) != by_key_type || !by_key_has(queue->window, task->key);
}

/* In one pass, where dropping each from the front would take twenty steps. */
static void drop_departed(Queue *queue) {
    Place *heap = queue->heap;
    ssize_t count = queue->count, left = queue->count = 0;
    for (ssize_t at = 0; at < count; at++) {
        if (at + AHEAD < count) __builtin_prefetch(&heap[at + AHEAD].task->state);
        is_waiting(queue, heap[at].task) ? (void)(heap[left++] = heap[at]) : Py_DecRef(heap[at].task);
    }
    for (ssize_t at = (queue->count = left) / 2; at--;) sink(queue, at, heap[at]);
}

static Any first(Queue *queue, Any unused) {
    for (ssize_t dropped = 0; queue->count && !is_waiting(queue, queue->heap[0].task);)
        ++dropped > 4 + queue->count / 32 ? drop_departed(queue) : pop(queue);
    return new_reference(queue->count ? queue->heap[0].task : None);
}

static Any is_first_hurried(Queue *queue, Any unused) {
    return new_bool(queue->count && !(queue->heap[0].order & UNHURRIED));
}

static Any trim(Queue *queue, Any unused) {
    while (queue->count && !is_waiting(queue, queue->heap[queue->count - 1].task))
        Py_DecRef(queue->heap[--queue->count].task);
    return new_reference(None);
}

static Any last(Queue *queue, Any most) {
    ssize_t sorted = 1, count = PyLong_AsLongLong(most);
    OWNED tasks = PyErr_Occurred() ? NULL : PyList_New(0);
    if (!tasks) return NULL;
    while (sorted < queue->count && compare(&queue->heap[sorted - 1], &queue->heap[sorted]) <= 0) sorted++;
    if (sorted < queue->count) qsort(queue->heap, queue->count, sizeof(Place), compare);
    Py_DecRef(trim(queue, NULL));
    for (ssize_t at = queue->count - 1; at >= 0 && queue->count - at <= count; at--) {
        Place *place = &queue->heap[at];
        bool is_repeat = at + 1 < queue->count && place[1].task == place->task && !compare(place, place + 1);
        if (!is_repeat && is_waiting(queue, place->task) && PyList_Append(tasks, place->task) < 0) return NULL;
    }
    return new_reference(tasks);
}

static ssize_t count_places(Queue *queue) { return queue->count; }

static void free_queue(Queue *queue) {
    while (queue->count) Py_DecRef(queue->heap[--queue->count].task);
    PyMem_Free(queue->heap), Py_DecRef(queue->worker), Py_DecRef(queue->window), free_object(queue);
}

int define_queue(Any table) {
    static MemberDef fields[] = {
        {"_worker", T_OBJECT_EX, offsetof(Queue, worker), 0, NULL},
        {"_window", T_OBJECT_EX, offsetof(Queue, window), 0, NULL},
        {"_state", T_INT, offsetof(Queue, state), 0, NULL},
        {0},
    };
    static MethodDef methods[] = {
        METHOD(push, METH_FASTCALL), METHOD(first, METH_NOARGS), METHOD(drop_first, METH_NOARGS),
        METHOD(last, METH_O),        METHOD(trim, METH_NOARGS),  METHOD(is_first_hurried, METH_NOARGS),
        {0},
    };
    TypeSlot slots[] = {
        {MP_LENGTH, count_places}, {TP_MEMBERS, fields}, {TP_METHODS, methods}, {TP_DEALLOC, free_queue}, {0},
    };
    TypeSpec spec = {"slackwater.core.scheduler.placement.queues.Queue", sizeof(Queue), 0, BASE_TYPE, slots};
    return (priority_name = PyUnicode_InternFromString("priority")) && define_type(table, &spec) ? 0 : -1;
}
