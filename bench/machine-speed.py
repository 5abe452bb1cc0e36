#!/usr/bin/env python3
"""Prints how many thousand times a second six pairs of processes pass a byte back and forth.

Run it on all machines at once. One whose host is crowded scores low, and should get less of a plan.
"""
import multiprocessing
import os
import time

PAIRS, SECONDS = 6, 4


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


if __name__ == "__main__":
    with multiprocessing.Pool(PAIRS) as pool:
        print(sum(pool.map(round_trips, range(PAIRS), 1)) // SECONDS // 1000)
