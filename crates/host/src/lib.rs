//! What runs on a host: the agent, cluster endpoints, and a home's processes.
