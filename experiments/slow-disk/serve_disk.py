#!/usr/bin/env python3
"""Serves IMAGE at the regular file MOUNT_POINT through FUSE, as a disk with one head.

Usage: serve_disk.py IMAGE MOUNT_POINT [SEEKS_PER_SECOND]
"""
import ctypes
import errno
import os
import struct
import sys
import time

DEFAULT_SEEKS_PER_SECOND = 200
FLUSH_SECONDS = 0.015
BYTES_PER_SECOND = 150e6
FORGET, GETATTR, OPEN, READ, WRITE, STATFS = 2, 3, 14, 15, 16, 17
RELEASE, FSYNC, FLUSH, INIT, INTERRUPT = 18, 20, 25, 26, 36


def serve_requests(device, image, seek_seconds):
    head_offset = 0
    while True:
        request = os.read(device, 2 << 20)
        _, opcode, unique = struct.unpack_from("IIQ", request)
        error, reply = 0, b""
        if opcode == INIT:
            reply = struct.pack("IIIIHHII", 7, 31, 0, 1 << 5, 16, 12, 128 << 10, 1).ljust(64, b"\0")
        elif opcode == GETATTR:
            size = os.fstat(image).st_size
            reply = struct.pack("QII6Q10I", 3600, 0, 0, 1, size, *[0] * 7, 0o100600, 1, 0, 0, 0, 4096, 0)
        elif opcode == OPEN:
            reply = struct.pack("QII", 0, 1, 0)  # FOPEN_DIRECT_IO
        elif opcode == STATFS:
            reply = bytes(80)
        elif opcode in (READ, WRITE):
            offset, size = struct.unpack_from("QI", request, 48)
            time.sleep((offset != head_offset) * seek_seconds + size / BYTES_PER_SECOND)
            head_offset = offset + size
            if opcode == READ:
                reply = os.pread(image, size, offset)
            else:
                reply = struct.pack("II", os.pwrite(image, request[80:], offset), 0)
        elif opcode == FSYNC:
            time.sleep(FLUSH_SECONDS)
        elif opcode in (FORGET, INTERRUPT):
            continue
        elif opcode not in (RELEASE, FLUSH):
            error = -errno.ENOSYS
        os.write(device, struct.pack("IiQ", 16 + len(reply), error, unique) + reply)


def main():
    image_path, mount_point, seeks_per_second = [*sys.argv[1:], DEFAULT_SEEKS_PER_SECOND][:3]
    device = os.open("/dev/fuse", os.O_RDWR)
    options = f"fd={device},rootmode=100600,user_id=0,group_id=0,allow_other"
    if ctypes.CDLL(None, use_errno=True).mount(b"slow-disk", mount_point.encode(), b"fuse", 0, options.encode()):
        raise OSError(ctypes.get_errno(), f"cannot mount {mount_point}")
    print("mounted", flush=True)
    try:
        serve_requests(device, os.open(image_path, os.O_RDWR), 1 / float(seeks_per_second))
    except OSError as failure:
        if failure.errno != errno.ENODEV:
            raise


if __name__ == "__main__":
    main()
