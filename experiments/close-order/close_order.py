"""Times the end of a killed process's first socket, with and without a high duplicate."""

import fcntl
import os
import resource
import signal
import socket
import time

CLIENT_COUNT = 2000


def measure_close_millis(server: socket.socket, has_duplicate: bool) -> float:
    pid = os.fork()
    if pid == 0:
        sockets = [socket.create_connection(server.getsockname()) for _ in range(CLIENT_COUNT + 1)]
        if has_duplicate:
            fcntl.fcntl(sockets[0].fileno(), fcntl.F_DUPFD, 4 * CLIENT_COUNT)
        signal.pause()
    peers = [server.accept()[0] for _ in range(CLIENT_COUNT + 1)]
    time.sleep(0.2)
    start_seconds = time.monotonic()
    os.kill(pid, signal.SIGKILL)
    peers[0].recv(1)
    elapsed_seconds = time.monotonic() - start_seconds
    os.wait()
    for peer in peers:
        peer.close()
    return elapsed_seconds * 1e3


hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
with socket.create_server(("127.0.0.1", 0), backlog=2 * CLIENT_COUNT) as listener:
    for duplicate in (False, True) * 3:
        print(f"duplicate={duplicate}: {measure_close_millis(listener, duplicate):.1f} ms")
