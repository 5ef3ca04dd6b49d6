"""For scripts that upgrade to a rebuild of $EBB_BIN, and time something against a gateway's succession."""

import json
import pathlib
import shutil
import subprocess

from harness import EBB, Client, Lab, Link

Address = tuple[str, int]


def rebuild(lab: Lab) -> pathlib.Path:
    program = pathlib.Path(shutil.copy(EBB, lab.root / "rebuild"))
    with program.open("a") as file:
        file.write("\nbuilt again")
    return program


def as_library(lab: Lab, address: Address, library: str = "ioredis") -> Link:
    link = Link(address, Client(lab.url).password, 90)
    link.call("CLIENT", "SETINFO", "LIB-NAME", library)
    return link


def gateways(lab: Lab) -> list[Address]:
    """The clients' own comes first, and then their standby."""
    link = as_library(lab, Client(lab.url).seed)
    every = [it.decode().rpartition(":") for it in link.call("CLUSTER", "GATEWAYS")]
    named = [(node[0].decode(), node[1]) for node in link.call("CLUSTER", "SLOTS")[0][2:]]
    return sorted(((ip, int(port)) for ip, _, port in every), key=lambda it: [*named, it].index(it))


def folder_of(lab: Lab, gateway: Address) -> pathlib.Path:
    files = lab.home.glob("hosts/*/gateway/served.json")
    return next(it.parent for it in files if json.loads(it.read_text())["clusters"]["db"]["port"] == gateway[1])


def pid_of(lab: Lab, gateway: Address) -> int:
    return int(subprocess.check_output(["pgrep", "-f", f"internal gateway {folder_of(lab, gateway).parent}/"]))
