# Large arguments in a loop of `submit`

A loop that passed 160 KB of weights to eight calls a round lost to Dask. Of
[eight new jobs](cost-of-an-object.md#eight-more-jobs), the one that passes a frame to 300 calls gained least.
Each call waited for its upload to be synced and journalled, since the upload was a view of the user's
object. Each copy was then stored, fetched and loaded by itself.

Seconds, on four cores of a busy machine:

| | 50 rounds of weights | `trends` |
|---|---|---|
| dask.distributed | 2.8 | 4.2 |
| 0.4 | 5.2 | |
| Before | 3.5 | |
| Up to 4 MiB is copied, and the call returns | 2.0 to 2.6 | 3.4 |
| And equal bytes share a literal | 1.5 | 0.94 |

A refused upload of up to 4 MiB now fails its future, and not the call of `submit`. It also fails
[whatever hands that future on](bugs/refused-call-is-handed-on.md).

| To share a literal | Outcome |
|---|---|
| By the object's identity | Wrong: the loop may change it |
| For as long as a call's future lives | Not built. It would stay on the workers for that long |
| **By a hash of its bytes, held from its second call until a second after its last** | Built. An argument that is passed once is handled as before |

Only calls of one job share, since cancelling a job cancels its literals. Two equal arguments of one
call stay two objects.

A call's objects are pickled together, in case one refers to another. So a dict of options that
differed made the whole differ. Flat containers, and arrays and frames with no objects, are now pickled apart.
