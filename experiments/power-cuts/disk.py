"""A disk with a volatile write cache, served over NBD: `disk.py IMAGE SOCKET_FD`.

When the machine goes away, each sector written since the last flush is kept or lost at random, so writes
tear and reorder. It then prints how many sectors it lost.
"""

import contextlib
import mmap
import random
import socket
import struct
import sys

SECTOR = 512
READ, WRITE, DISCONNECT, FLUSH = range(4)
REQUEST = struct.Struct(">IHHQQI")
REPLY = struct.Struct(">IIQ")
REPLY_MAGIC = 0x67446698
# The protocol's old greeting, which needs no negotiation.
GREETING = struct.Struct(">8sQQI124x")
GREETING_MAGIC = 0x420281861253
CAN_FLUSH = 0b101


def serve(image, peer, overwritten):
    peer.sendall(GREETING.pack(b"NBDMAGIC", GREETING_MAGIC, len(image), CAN_FLUSH))
    stream = peer.makefile("rb")
    while len(header := stream.read(REQUEST.size)) == REQUEST.size:
        _, _, command, handle, start, length = REQUEST.unpack(header)
        reply, end = REPLY.pack(REPLY_MAGIC, 0, handle), start + length
        if command == READ:
            reply += image[start:end]
        elif command == FLUSH:
            overwritten.clear()
        elif command == WRITE and len(data := stream.read(length)) == length:
            overwritten.append((start, image[start:end]))
            image[start:end] = data
        else:
            return
        peer.sendall(reply)


def lose_cache(image, overwritten):
    """Undoing the newest first leaves each sector in one of the states that it has had since the flush."""
    share, lost = random.choice([0.1, 0.5, 1]), 0
    for start, old in reversed(overwritten):
        for at in range(0, len(old), SECTOR):
            if random.random() < share:
                image[start + at : start + at + SECTOR] = old[at : at + SECTOR]
                lost += 1
    return lost


if __name__ == "__main__":
    with open(sys.argv[1], "r+b") as file, mmap.mmap(file.fileno(), 0) as image:
        overwritten: list[tuple[int, bytes]] = []
        with contextlib.suppress(ConnectionError):
            serve(image, socket.socket(fileno=int(sys.argv[2])), overwritten)
        print(lose_cache(image, overwritten))
