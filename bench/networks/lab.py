"""A SOCKS client for the scripts, and, when run, the server that it talks to."""
import socket, struct, threading, time
def dial(host, port=7500, user=None):
    s = socket.create_connection(('127.0.0.1', 9050), 70)
    s.sendall(b'\5\1\2' if user else b'\5\1\0'); s.recv(2)
    if user: s.sendall(bytes([1, len(user)]) + user.encode() + b'\1x'); s.recv(2)
    s.sendall(b'\5\1\0\3' + bytes([len(host)]) + host.encode() + struct.pack('>H', port))
    reply = s.recv(10, socket.MSG_WAITALL)
    if reply[1:2] != b'\0': raise OSError('SOCKS reply ' + reply[1:2].hex())
    return s
def echo(s):
    t = time.time(); s.sendall(b'x'); s.recv(1); return time.time() - t
def download(seconds):  # returns the longest stall in seconds, and Mbit/s over the last five
    s = dial('203.0.113.50'); s.sendall(b'd'); return watch(s, seconds, 1)
def watch(s, seconds, worth):
    end = time.time() + seconds; late = stall = 0
    try:
        while (t := time.time()) < end:
            s.settimeout(end - t); got = len(s.recv(65536)); stall = max(stall, time.time() - t)
            late += got * worth * (t > end - 5)
    except OSError as e: stall = max(stall, time.time() - t); print('transfer:', e)
    print('longest stall: %.1f s; at the end: %.1f Mbit/s' % (stall, late * 8 / 5e6))
    return stall, late * 8 / 5e6
def upload(seconds):  # the same, by what the server says that it has read
    s = dial('203.0.113.50'); s.sendall(b'u'); s.recv(1)
    threading.Thread(target=flood, args=(s,), daemon=True).start()
    return watch(s, seconds, 4096)
def flood(s):
    try:
        while True: s.sendall(bytes(65536))
    except OSError: pass
def serve(c):  # echoes; or sends without end after a "d"; or sends a byte for each 4,096 after a "u"
    try:
        while (data := c.recv(99)):
            while data == b'u': c.sendall(b'.'); data = c.recv(4096, socket.MSG_WAITALL) and data
            while data == b'd': c.sendall(bytes(65536))
            c.sendall(data)
    except OSError: pass
if __name__ == '__main__':
    l = socket.create_server(('', 7500), backlog=2048)
    while True: threading.Thread(target=serve, args=(l.accept()[0],)).start()
