#!/usr/bin/env python3
"""docs/spec.md: "Each accepted change raises the cluster's generation ... so you can't overwrite someone else's change."

Two people read generation 1. One changes the labels, by which `-l` chooses clusters. The other's `apply --if-generation 1`, which
has the old labels, must then be refused.

--control has the first person change `replaceAfter` instead.
"""

from harness import *

with Lab() as lab:
    lab.ebb("up")

    def apply(tier, *flags, **spec):
        manifest = json.loads(lab.spec(members=5, **spec))
        manifest["metadata"]["labels"] = {"tier": tier}
        return lab.ebb("apply", "-f", "-", *flags, stdin=json.dumps(manifest), check=False)

    apply("test")
    first = (
        apply("test", "--if-generation", 1, replaceAfter="9m")
        if "--control" in sys.argv
        else apply("gold", "--if-generation", 1)
    )
    lab.say(f"the first person: exit {first.returncode}: {first.stdout.splitlines()[0]}")
    second = apply("test", "--if-generation", 1, drainRate="5MiB")
    lab.expect(second.returncode == 3, "the second person's request is refused")
    lab.figure = f"exit {second.returncode}; labels {lab.get('clusters')['db']['labels']}"
