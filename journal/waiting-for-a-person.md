# A quorum waits for a person

## The problem

After a power cut, two logs of three [went on after 10 s](one-dead-machine.md). Independent tests then showed seven failures in that
path, three of which lost records or acknowledged writes. In most, the third machine was only late. No timer can tell late from dead.

## The choice

| Question | Option | Verdict |
|---|---|---|
| What ends the wait? | A longer timer | Moves the loss to slower boots. |
| | `ebb recover` | Blanks the map, and takes copies with no witnesses. Too much for one dead machine. |
| | **`ebb forget`** | Chosen. Controllers keep `--recover-controllers`, since no store is up to take a command. |
| How does the word reach coordinators with no leader? | A new call from the operator | Needs a new format, and is lost when a coordinator restarts. |
| | **In each host's file of addresses** | Chosen. It is JSON, and outlasts a reboot. |
| Who is heard first? | All zones but one, as before | A late member may hold an epoch that the map lacks. |
| | **Every member that isn't forgotten** | Chosen, both before the restart and before any epoch. |
| Where is the second check? | In the map's rule for registrations | Would replay the last release's logs differently. |
| | **The leader holds registrations back** | Chosen. |
| Who votes afterwards? | One voter, until the operator finds a whole set | With a zone gone there may be none, and a sole voter takes no writes. |
| | **The same seats, with the forgotten ones as dead voters** | Chosen. |
| And if the founder is cut off as it resumes? | Its lineage gives way later | Hosts keep the highest lineage for good, so this needs a second kind. Not built. |
| | **The other voters hold no election with a forgotten one** | Chosen. They wait for the founder. That promise is in memory only, so after their restart this case can still take `ebb recover`. |

One restart still needs no person: when every voter answers with a sound log, as after a cut in a change of voters. No disk is given up then.

## What went wrong on the way

- The held registrations were released only for members that were up, and none is up before it has registered. The director's model caught that.
- `ebb forget` was refused when it took a zone's last host, so the command that `status` printed didn't work. Four scripts showed it once they ran with the late machine forgotten.

## The cost

A power cut that one of three coordinators doesn't survive now stops the cluster until a person acts. It used to serve after 26 s. In one
run with 15 members, every shard took writes 1.7 s after the command. A voter of three that returns empty or damaged from a power cut now takes `ebb recover`.
