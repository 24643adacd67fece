"""Runs a command while every UDP datagram on loopback is delayed.

Start it in a new network namespace. The datagrams are routed through a TUN device,
because not every kernel has netem.
"""

import argparse
import collections
import fcntl
import os
import struct
import subprocess
import sys
import time
from pathlib import Path

DEVICE_NAME = "delay0"
TUNSETIFF = 0x400454CA
IFF_TUN_WITHOUT_HEADER = 0x1001
MAX_PACKET_BYTES = 2048
POLL_INTERVAL_SECONDS = 0.001


def open_device() -> int:
    device = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
    fcntl.ioctl(
        device,
        TUNSETIFF,
        struct.pack("16sH", DEVICE_NAME.encode(), IFF_TUN_WITHOUT_HEADER),
    )
    for interface in ("all", DEVICE_NAME):
        for name, value in {
            "route_localnet": "1",
            "accept_local": "1",
            "rp_filter": "0",
        }.items():
            Path(f"/proc/sys/net/ipv4/conf/{interface}/{name}").write_text(value)
    commands = f"""
        link set lo up
        link set {DEVICE_NAME} txqueuelen 10000 up
        route add 127.0.0.0/8 dev {DEVICE_NAME} src 127.0.0.1 table 100
        rule add pref 10 iif lo ipproto udp lookup 100
        rule add pref 20 lookup local
        rule del pref 0
    """
    subprocess.run(["ip", "-batch", "-"], input=commands, text=True, check=True)
    return device


def forward_packets(
    device: int, delay_seconds: float, command: subprocess.Popen[bytes]
) -> None:
    packets: collections.deque[tuple[float, bytes]] = collections.deque()
    while command.poll() is None:
        try:
            while True:
                packets.append(
                    (
                        time.monotonic() + delay_seconds,
                        os.read(device, MAX_PACKET_BYTES),
                    )
                )
        except BlockingIOError:
            pass
        now = time.monotonic()
        while packets and packets[0][0] <= now:
            os.write(device, packets.popleft()[1])
        time.sleep(POLL_INTERVAL_SECONDS)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("delay_ms", type=int, help="the one-way delay")
    parser.add_argument("command", nargs=argparse.REMAINDER)
    arguments = parser.parse_args()
    if any(
        int(line.split()[2])
        for line in Path("/proc/net/dev").read_text().splitlines()[2:]
    ):
        parser.error(
            "this network namespace is in use; create one with `unshare --net`"
        )
    device = open_device()
    command = subprocess.Popen(arguments.command)
    forward_packets(device, arguments.delay_ms / 1000, command)
    return command.returncode


if __name__ == "__main__":
    sys.exit(main())
