# A gang starts apart beside tasks that hold parts of GPUs

Status: fixed

- **Found by:** an independent test of the latest fixes, which compared them with the release
- **Showed as:** Two tasks held 0.6 and 0.8 of a worker's two GPUs. Of two ranks with 0.25 each, one
  started, and the other waited until a holder had ended.
- **Cause:** `fits` in `placement/reservations.py` adds up the other tasks' parts, though the room
  that they leave is on different devices. The worker keeps a rank until one device has room.
- **Fix:** When a rank is placed, every part of a GPU on that worker is rounded up to its share of a device.
- **Test:**
  `tests/cluster/test_gang_beside_gpu_parts.py::test_no_rank_starts_while_another_has_no_room_on_a_device`
