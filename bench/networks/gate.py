"""A network's way out.

gate.py [USER:PASSWORD]  is an HTTP proxy on port 3128 and a SOCKS5 proxy on 1080. With an account
                         they ask for it, and a resolver logs the names that it is asked and knows none.
gate.py nat64 HOST...    is a translator to those hosts, for UDP only, and its resolver.
"""
import base64
import ipaddress
import os
import socket
import struct
import sys
import threading
from collections.abc import Callable

PREFIX: bytes = ipaddress.ip_address('2001:db8:64::').packed[:12]
ACCOUNT: bytes = os.fsencode(sys.argv[1]) if len(sys.argv) == 2 else b''


def background(work: Callable[..., None], *args: object) -> None:
    threading.Thread(target=work, args=args).start()


def copy(source: socket.socket, sink: socket.socket) -> None:
    try:
        while data := source.recv(65536):
            sink.sendall(data)
    except OSError:
        pass


def splice(client: socket.socket, host: str, port: int, welcome: bytes) -> None:
    print('connect', flush=True)
    server = socket.create_connection((host, port))
    client.sendall(welcome)
    background(copy, server, client)
    copy(client, server)


def refuse(client: socket.socket, answer: bytes) -> None:
    print('refused', flush=True)
    client.sendall(answer)
    client.close()


def http(client: socket.socket) -> None:
    head = b''
    while not head.endswith(b'\r\n\r\n'):
        if not (byte := client.recv(1)):
            return
        head += byte
    if ACCOUNT and base64.b64encode(ACCOUNT) not in head.split():
        return refuse(client, b'HTTP/1.1 407 Log in\r\nProxy-Authenticate: Basic realm="office"\r\n\r\n')
    host, port = head.decode().split()[1].rsplit(':', 1)
    splice(client, host, int(port), b'HTTP/1.1 200 OK\r\n\r\n')


def socks(client: socket.socket) -> None:
    client.recv(99)
    client.sendall(b'\5\2' if ACCOUNT else b'\5\0')
    if ACCOUNT:
        login = client.recv(600)
        end = 2 + login[1]
        if login[2:end] + b':' + login[end + 1:] != ACCOUNT:
            return refuse(client, b'\1\1')
        client.sendall(b'\1\0')
    request = client.recv(99)
    splice(client, socket.inet_ntoa(request[4:8]), struct.unpack('>H', request[8:])[0], b'\5\0\0\1' + bytes(6))


def listen(port: int, serve: Callable[[socket.socket], None]) -> None:
    listener = socket.create_server(('', port))
    while True:
        background(serve, listener.accept()[0])


def bound(host: str, port: int) -> socket.socket:
    udp = socket.socket(socket.AF_INET6, socket.SOCK_DGRAM)
    udp.bind((host, port))
    return udp


def log_lookups() -> None:
    udp = bound('::', 53)
    while True:
        query, client = udp.recvfrom(512)
        print('lookup', query[12:query.index(0, 12)], flush=True)
        udp.sendto(query[:2] + b'\x81\x83' + query[4:], client)


def show_prefix() -> None:
    """Answers every name as if it were ipv4only.arpa."""
    udp = bound('2001:db8::70', 53)
    while True:
        query, client = udp.recvfrom(512)
        question = query[12:query.index(0, 12) + 5]
        answer = b'\xc0\x0c\0\x1c\0\1\0\0\0\x3c\0\x10' + PREFIX + bytes([192, 0, 0, 170])
        udp.sendto(query[:2] + b'\x81\x80\0\1\0\1\0\0\0\0' + question + answer, client)


def translate(host: str) -> None:
    inside = bound(str(ipaddress.ip_address(PREFIX + socket.inet_aton(host))), 8443)
    outside: dict[tuple[str, int], socket.socket] = {}

    def pass_answers(udp: socket.socket, client: tuple[str, int]) -> None:
        while True:
            inside.sendto(udp.recv(2000), client)

    while True:
        data, client = inside.recvfrom(2000)
        if client not in outside:
            outside[client] = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
            outside[client].connect((host, 8443))
            background(pass_answers, outside[client], client)
        outside[client].send(data)


if sys.argv[1:2] == ['nat64']:
    for entry in sys.argv[2:]:
        background(translate, entry)
    show_prefix()
if ACCOUNT:
    background(log_lookups)
background(listen, 1080, socks)
listen(3128, http)
