apiVersion: ebb/v1
kind: Cluster
metadata:
  name: payments
spec:
  members: 15
  zones: {a: 3, b: 3, c: 3, d: 3, e: 3}
  coordinators: 5
  volumeSize: 1TiB
  drainRate: auto
  config:
    logLevel: info
    cacheSize: 64MiB
