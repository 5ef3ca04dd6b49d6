"""Records what clients and operators send and get back, and judges that by the manual. See generators/promises.py."""
