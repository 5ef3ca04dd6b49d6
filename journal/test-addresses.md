# Each test has loopback addresses of its own

## The problem

Tests failed now and then because another test took a port. Four failures had this cause, or probably had it:
`a_token_reads_a_current_store_while_the_keepers_are_away`, `a_revoked_token_reads_nothing_…`,
`an_old_store_with_a_destroyed_namesake_…` and `five_survive_two_…`. Two earlier fixes each mended one test.

Every test ran on `127.0.0.1`, and chose ports in one of these ways:

| Who | How | What could go wrong |
|---|---|---|
| Controllers | One of 2,000 ports, which nothing reserves | Another home takes it while the controller is down. The controller moves, and a connected home or a running operator stays behind |
| Members and gateways | A link in `/dev/shm/ebb-UID/ports` reserves it | Another user's run sees no link |
| Redis and Prometheus | An ephemeral port, kept in `TIME_WAIT` until the server starts | The protection lapses after a minute |
| `ebb-measure valkey` | An ephemeral port, released before the server starts | Any outgoing connection can take it |
| A test of `--ports` | Nine random ports of 2,000 | Two runs overlap about one time in 120 |
| Coordinators and mock members | Port 0, and the listener is later dropped | Another test answers at an address that should be dead |

## Options

- **A network namespace for each test.** The regression scripts do this, as root. Without root it needs user namespaces,
  which many machines forbid, and it changes who the test appears to be. Not built.
- **A range of ports for each test.** A gateway takes a block of side ports only from a range of 1,000 or more, so about
  twenty tests would fit on a machine. Controllers ignore `--ports`. Not built.
- **A variable that changes Ebb's default address.** It would reach every command, but it is product code that only tests
  use, and earlier releases lack it. Not built.
- **A loopback network for each test.** Chosen. Linux routes all of `127.0.0.0/8` to loopback, and anyone may bind there.

## The design

`crates/loopback` gives each test's thread a random `127.A.B.0/24`. It claims the network by binding an abstract Unix
socket. That needs no file and no common user, and the kernel releases it however the process ends.

An outgoing connection to such an address comes from `127.0.0.1`, so its ephemeral port never stands in a restarting
server's way. A test of the crate checks that.

The CLI's harness adds `--listen` to a home's first `ebb up`, and `--advertise` to a machine that joins. Ebb reserves
ports by number whatever the address, so the one test of a narrow `--ports` also claims its nine numbers.

The change showed a product bug by reading: with `--listen IP:0`, `ebb up` took the `0` in the address file for the
controller's port, until the controller had replaced it.

## What stays on a shared address

- `ebb demo`, the orchestrator's in-process tests, and the test that connects to `localhost`. They keep the default
  address tested, and none restarts its orchestrator.
- Tests that bind port 0 and keep that listener for as long as anything dials it.
- The homes that earlier releases packed. Their address is in their files, so their tests take turns.
- Regression scripts, SeaweedFS included. Each has a network namespace, and takes servers' ports from below the
  ephemeral range.
- Most of the audit's stories, which are not among the default tests.

Two homes on different addresses can still choose one port number in the same instant, and then one has the link that
reserves it. Both keep listening. At worst a member later restarts on another port, which Ebb allows for.
