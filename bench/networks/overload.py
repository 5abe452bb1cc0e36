"""Offers the load that a line of so many Mbit/s carries, then three times that, and compares the goodput."""
import asyncio, os, random, sys
from lab import dial

# For each load: its users, a message's bytes, payload's part of a full line, the server's mode, and what a byte of its answer stands for.
LOADS = {'uploads': (40, 256 << 10, 0.85, b'u', 4096), 'chat': (150, 500, 0.6, b'c', 500 / 16)}
USERS, SIZE, SHARE, MODE, WORTH = LOADS[sys.argv[1]]
carried, broken = 0.0, 0

async def read(reader: asyncio.StreamReader) -> None:
    global carried, broken
    try:
        while data := await reader.read(65536): carried += len(data) * WORTH
    finally: broken += 1

async def write(writer: asyncio.StreamWriter, gap: float) -> None:
    await asyncio.sleep(random.random() * gap)
    while not writer.is_closing(): writer.write(bytes(SIZE)); await asyncio.sleep(gap)

async def goodput(writers: list[asyncio.StreamWriter], mbit: float) -> float:
    global carried
    tasks = [asyncio.create_task(write(w, USERS * SIZE * 8 / (mbit * 1e6))) for w in writers]
    await asyncio.sleep(20); carried = 0
    await asyncio.sleep(40)
    for task in tasks: task.cancel()
    return carried * 8 / 40e6

async def main() -> None:
    writers, readers = [], []
    for user in range(USERS):
        reader, writer = await asyncio.open_connection(sock=dial('203.0.113.50', user='user%d' % user))
        writer.write(MODE); writers.append(writer); readers.append(asyncio.create_task(read(reader)))
    await asyncio.sleep(3)
    full, over = [await goodput(writers, times * SHARE * float(sys.argv[2])) for times in (1, 3)]
    print('%.2f Mbit/s at full load, %.2f at three times that, %d broken' % (full, over, broken), flush=True)
    os._exit(over < 0.85 * full or broken > 0)

asyncio.run(main())
