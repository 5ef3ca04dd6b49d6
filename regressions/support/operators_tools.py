"""kubectl, aimed only at a lab's own installation."""

from harness import *


def kubectl(lab, *words):
    """Returns the running process, whose output is in its `stdout`."""
    if not (lab.root / "config").exists():
        (lab.root / "config").write_text(lab.ebb("kubeconfig").stdout)
    flags = ["--kubeconfig", lab.root / "config", "--cache-dir", lab.root / "cache"]
    lab.children.append(
        subprocess.Popen(["kubectl", *flags, *words], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    )
    return lab.children[-1]
