#!/usr/bin/env python3
"""The case of cut_off_zone_keeps_its_clients holds if a firewall makes the cut, and resets connections. Needs nft."""

# Expected to fail: to a gateway, machines that reset its connections look alive and without a gateway.
import runpy

from networks import *

CHAIN = "chain {0} {{ type filter hook {0} priority 0; tcp flags rst accept; ip {1} {{ {2} }} meta l4proto tcp reject with tcp reset; }}\n"


def cut(net: Network, these: list[str], those: list[str]) -> None:
    others = ", ".join(map(net.ip, those))
    rules = f"table ip cut {{\n{CHAIN.format('input', 'saddr', others)}{CHAIN.format('output', 'daddr', others)}}}\n"
    for host in these:
        subprocess.run([*net.entries[host], "nft", "-f", "-"], input=rules, text=True, check=True)


Network.cut = cut
runpy.run_path(pathlib.Path(__file__).with_name("cut_off_zone_keeps_its_clients.py"))
