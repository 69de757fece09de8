"""Wakes the pump's thread, which waits on sockets."""

import contextlib
import os
import socket
import threading
import time

from ._threads import start_thread

_LINGER = 0.001
"""How long the first event of a batch waits for others."""


class Bell:
    """A thread that writes to a socket gives the interpreter up, and can wait 5 ms to get it back.

    So `ring_soon` only releases a lock, and the bell's own thread does the writing.
    """

    def __init__(self) -> None:
        self._open()
        self._rope = threading.Lock()
        self._pulled = True
        self._closed = False
        self._thread: threading.Thread | None = None

    def _open(self) -> None:
        self.socket, self._clapper = socket.socketpair()
        self.socket.setblocking(False)
        self._clapper.setblocking(False)
        self._inode = self._find_inode()

    def _find_inode(self) -> int | None:
        with contextlib.suppress(OSError):
            return os.fstat(self.socket.fileno()).st_ino
        return None

    @property
    def is_lost(self) -> bool:
        """Whether the program has closed its descriptor."""
        return not self._closed and self._find_inode() != self._inode

    def replace(self) -> None:
        """Closes nothing, since the numbers may be the program's by now."""
        self.socket.detach()
        self._clapper.detach()
        self._open()

    def start(self) -> None:
        self._thread = self._thread or start_thread("bell", self._run)

    def ring_soon(self) -> None:
        """The caller holds the clients' lock."""
        if not self._pulled:
            self._pulled = True
            self._rope.release()

    def ring(self) -> None:
        with contextlib.suppress(OSError):  # it is ringing already, or closed
            if not self.is_lost:  # or else its closing has rung
                self._clapper.send(b"!")

    def hush(self) -> None:
        with contextlib.suppress(OSError):
            self.socket.recv(4096)

    def _run(self) -> None:
        while not self._closed:
            self._rope.acquire()
            time.sleep(_LINGER)
            self._pulled = False
            self.ring()

    def close(self) -> None:
        if self.is_lost:
            self.socket.detach()
            self._clapper.detach()
        self._closed = True
        self.ring_soon()
        self._clapper.close()
        self.socket.close()
