# Hung backup folder stops the cluster

Found by an independent test of other systems' bug reports, by a model.

- **How it showed.** While the backup's folder hung, no member could restart.
- **Cause.** A process with a thread in a frozen file system can't be killed, and keeps its volume and its port.
- **Fix.** Members and the operator use a folder through a child process that holds neither. One that misses a deadline is killed, and at most two may linger.
- **Test.** The script.
- **Cost.** One more process for each member that uses a folder, and two more copies of each byte.
- **Set aside.** A thread with its own descriptors frees the port, but the agent would still wait for the process.
