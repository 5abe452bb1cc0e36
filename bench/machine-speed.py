#!/usr/bin/env python3
"""Sizes the machines of a testnet. Usage, on all of them at once: machine-speed.py OWN-NAME NAME...

Each scores how often six pairs of processes pass a byte back and forth, which is low if its host is crowded.
The first machine gathers the scores, and all print the same lines, fastest first: a name, and its size in percent
of a good machine's. One that is under LEAST percent, or does not take part in time, is left out.
"""
import contextlib
import multiprocessing
import os
import socket
import sys
import time

PAIRS, SECONDS = 6, 8
LEAST, PORT, PATIENCE = 70, 9990, 60


def round_trips(_: int) -> int:
    (heard, ask), (answered, answer) = os.pipe(), os.pipe()
    if os.fork() == 0:
        os.close(ask)
        while os.read(heard, 1):
            os.write(answer, b"x")
        os._exit(0)
    count, end = 0, time.time() + SECONDS
    while time.time() < end:
        os.write(ask, b"x")
        os.read(answered, 1)
        count += 1
    os.close(ask)
    return count


def score() -> int:
    with multiprocessing.Pool(PAIRS) as pool:
        return sum(pool.map(round_trips, range(PAIRS), 1))


def sizes(scores: dict[str, int]) -> str:
    ranked = sorted(scores, key=scores.get, reverse=True)
    good = scores[ranked[len(ranked) // 3]]
    percent = {name: min(100 * scores[name] // good, 100) for name in ranked}
    return "".join(f"{name} {size}\n" for name, size in percent.items() if size >= LEAST)


def gather(own: str, others: int) -> str:
    peers = []
    with socket.create_server(("", PORT), backlog=others) as server, contextlib.suppress(TimeoutError):
        server.settimeout(PATIENCE)
        while len(peers) < others:
            peers.append(server.accept()[0])
    for peer in peers:  # machines that share a host must be tested together
        with contextlib.suppress(OSError):
            peer.sendall(b"\n")
    scores, deadline = {own: score()}, time.monotonic() + SECONDS
    for peer in peers:
        with contextlib.suppress(OSError, ValueError):
            peer.settimeout(max(deadline - time.monotonic(), 0.01))
            name, number = peer.makefile().readline().split()
            scores[name] = int(number)
    table = sizes(scores)
    for peer in peers:
        with peer, contextlib.suppress(OSError):
            peer.sendall(table.encode())
    return table


def take_part(own: str, first: str) -> str:
    deadline = time.monotonic() + 2 * PATIENCE
    while True:
        try:
            peer = socket.create_connection((first, PORT), timeout=5)
            break
        except OSError:
            if time.monotonic() > deadline:
                raise
            time.sleep(0.2)
    with peer, peer.makefile() as lines:
        peer.settimeout(2 * PATIENCE)
        lines.readline()
        peer.sendall(f"{own} {score()}\n".encode())
        return lines.read()


if __name__ == "__main__":
    if len(sys.argv) < 3 or sys.argv[1] not in sys.argv[2:]:
        sys.exit(__doc__)
    own, first, *others = sys.argv[1:]
    print(gather(own, len(others)) if own == first else take_part(own, first), end="")
