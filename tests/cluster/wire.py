"""A TCP proxy on loopback that can be cut."""

import contextlib
import socket
import threading

from tests.deploy.processes import free_port


class Wire:
    """While it is cut, connections stay open and nothing passes, as when packets are dropped."""

    def __init__(self, target_port):
        self.port, self._target = free_port(), ("127.0.0.1", target_port)
        self.address = f"tcp://127.0.0.1:{self.port}"
        self._passing = {"up": threading.Event(), "down": threading.Event()}
        self._listener = socket.create_server(("127.0.0.1", self.port))
        self._ends = []
        self.mend()
        threading.Thread(target=self._accept, daemon=True).start()

    def cut(self, *ways):
        """`up` is towards the target, and `down` is back. Both, if neither is named."""
        for way in ways or self._passing:
            self._passing[way].clear()

    def mend(self):
        for passing in self._passing.values():
            passing.set()

    def reset(self):
        """Ends every connection, and loses whatever a cut was holding back."""
        ends, self._ends = self._ends, []
        for end in ends:
            _shut(end)

    def close(self):
        _shut(self._listener)
        self._listener.close()
        self.reset()
        self.mend()

    def _accept(self):
        with contextlib.suppress(OSError):
            while True:
                near, _ = self._listener.accept()
                threading.Thread(target=self._join, args=(near,), daemon=True).start()

    def _join(self, near):
        self._ends.append(near)
        self._passing["up"].wait()
        with near, contextlib.suppress(OSError), socket.create_connection(self._target) as far:
            self._ends.append(far)
            for end in (near, far):
                end.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            back = threading.Thread(target=self._pump, args=(far, near, "down"), daemon=True)
            back.start()
            self._pump(near, far, "up")
            back.join()

    def _pump(self, source, sink, way):
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                self._passing[way].wait()
                sink.sendall(data)
        self._passing[way].wait()
        _shut(source)
        _shut(sink)


def _shut(end):
    with contextlib.suppress(OSError):
        end.shutdown(socket.SHUT_RDWR)
