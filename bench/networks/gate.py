"""A network's way out: an HTTP proxy on port 3128, a SOCKS5 proxy on 1080, or with "nat64" a translator and its resolver."""
import ipaddress, socket, struct, sys, threading
PREFIX = ipaddress.ip_address('2001:db8:64::').packed[:12]
def background(work, *args): threading.Thread(target=work, args=args).start()
def copy(a, b):
    try:
        while (data := a.recv(65536)): b.sendall(data)
    except OSError: pass
def splice(client, host, port, welcome):
    print('connect', flush=True)
    server = socket.create_connection((host, port)); client.sendall(welcome)
    background(copy, server, client); copy(client, server)
def http(c):
    head = b''
    while not head.endswith(b'\r\n\r\n'): head += c.recv(1)
    host, port = head.decode().split()[1].rsplit(':', 1)
    splice(c, host, int(port), b'HTTP/1.1 200 OK\r\n\r\n')
def socks(c):
    c.recv(99); c.sendall(b'\5\0'); request = c.recv(99)
    splice(c, socket.inet_ntoa(request[4:8]), struct.unpack('>H', request[8:])[0], b'\5\0\0\1' + bytes(6))
def listen(port, serve):
    l = socket.create_server(('', port))
    while True: background(serve, l.accept()[0])
def bound(host, port):
    s = socket.socket(socket.AF_INET6, socket.SOCK_DGRAM); s.bind((host, port)); return s
def resolver():  # every name is ipv4only.arpa
    s = bound('2001:db8::70', 53)
    while True:
        query, client = s.recvfrom(512); question = query[12:query.index(0, 12) + 5]
        s.sendto(query[:2] + b'\x81\x80\0\1\0\1\0\0\0\0' + question + b'\xc0\x0c\0\x1c\0\1\0\0\0\x3c\0\x10' + PREFIX + bytes([192, 0, 0, 170]), client)
def translate(host):  # UDP only
    inside, outside = bound(str(ipaddress.ip_address(PREFIX + socket.inet_aton(host))), 8443), {}
    def answers(s, client):
        while True: inside.sendto(s.recv(2000), client)
    while True:
        data, client = inside.recvfrom(2000)
        if client not in outside:
            outside[client] = socket.socket(socket.AF_INET, socket.SOCK_DGRAM); outside[client].connect((host, 8443))
            background(answers, outside[client], client)
        outside[client].send(data)
if sys.argv[1:2] == ['nat64']:
    for host in sys.argv[2:]: background(translate, host)
    resolver()
background(listen, 1080, socks); listen(3128, http)
