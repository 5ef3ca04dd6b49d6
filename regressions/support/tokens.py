"""Gives writes a token of ONCE, unless the script is run with --plain to show what happens without one."""

import sys
import uuid


def once(command, key, *arguments):
    prefix = () if "--plain" in sys.argv else ("ONCE", key, uuid.uuid4().hex)
    return (*prefix, command, key, *arguments)
