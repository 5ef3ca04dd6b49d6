"""What a person does when Ebb waits for machines after a power cut."""

import re

from harness import Lab


def advised_hosts(lab: Lab) -> set[str]:
    """Those in the one `ebb forget` that `status` gives, after it has advised bringing them back."""
    commands = set(re.findall(r"Bring [^`]*`ebb forget ([^`]+)`", lab.complaints()))
    return set(commands.pop().split()) if len(commands) == 1 else set()


def expect_wait(lab: Lab, *hosts: str) -> None:
    is_advised = lab.until(lambda: advised_hosts(lab) == set(hosts), 25, 0.5)
    if not lab.expect(is_advised, f"`status` says to bring back {hosts}, or else to forget them"):
        lab.show()


def forget_awaited(lab: Lab, *hosts: str) -> None:
    expect_wait(lab, *hosts)
    done = lab.ebb("forget", *hosts)
    lab.expect("loses the latest writes" in done.stdout + done.stderr, "`ebb forget` says what may be lost")
