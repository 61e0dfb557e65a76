"""A scattered value's file rots in the state folder of a real cluster."""

import os

from tests.cluster.rig import MIB, Rig


def test_the_last_worker_mends_the_state_folder_before_it_drops_its_copies(tmp_path):
    state, spill = tmp_path / "state", tmp_path / "spill"
    with Rig(1, state_dir=state, local_directory=spill, store=str(tmp_path / "store")) as rig:
        client, values = rig.client, [os.urandom(size) for size in (2 * MIB, 5_000, 10)]
        futures = [*map(client.scatter, values)]
        futures.append(client.submit(lambda *each: len(each), *futures))
        assert futures[-1].result() == 3
        (path,) = (state / "blobs").iterdir()
        whole = path.read_bytes()
        with path.open("r+b") as file:
            file.write(bytes(512))
        rig.cluster.scale(0)
        assert path.read_bytes() == whole
        assert not list(spill.rglob("catalogue-*"))
        assert client.gather(futures) == [*values, 3]
