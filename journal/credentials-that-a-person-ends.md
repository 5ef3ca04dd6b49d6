# Credentials that only a person ends

A review asked that four more things end by themselves. In each, Ebb sees the same in a history where ending it is right and in one where that breaks a promise.

| What lives on | The two histories | Why Ebb can't refuse in both |
|---|---|---|
| A retired host's identity | The empty machine was handed back, or it waits in its rack for `ebb retire --undo`. | Its gateway must go on sending late clients elsewhere, it may stand in as a keeper, and `--undo` needs no new token. `ebb forget` is the word that tells them apart. |
| The `admin` and `shared` tokens after a rotation | The caller is a thief, or a kubeconfig that the manual told somebody to make. They send the same bytes. | A rotation and an upgrade promise to fail no request. `ebb token revoke` ends either for good. |
| The authority's old key, while a rotation waits for a host | A certificate by the old key is that host's, or was made by a thief in its name. | The host's members hold replicas and votes, and may be serving while only its agent is away. Cutting them off could stop shards. `ebb forget` ends the wait, and `status` names the host. |
| A host's power to speak as any member of its clusters | A member shows another host's certificate because that host lies, or because the verifier's list of members is old, as after a restart without the orchestrator. | A cluster must restart without the orchestrator. The check would also guard little: the host's gateway may read and write every key, and its own member votes and serves copies. |

## A second look

A model that hadn't written these arguments tried to beat each.

| Attempt | Outcome |
|---|---|
| Accept the old key only in the names of machines that are awaited | This beats the third row, which covers only those. It [is built](bugs/old_key_speaks_for_renewed_machines.md). |
| Accept only the very key that an awaited host last had | It would stop a thief who has only the authority's key. But no release has stored hosts' keys, a lost store would forget them, and a host may have died before saving the last that it was given. |
| End a retired host's identity once it is empty, sealed and no keeper | `--undo` would need a new token, and its gateway couldn't follow the map for late clients. The row stands. |
| Make `admin` random, so that the old `recovery` file can't give it | It helps only new installations, and only where the file leaked without the machine. A rebuilt machine would lose the token that kubeconfigs have. The row stands. |
| Check a member's host against the map, which restarts keep | A host that has the cluster's key can already delete every key through its gateway, and pose as the operator. The check would take no power from it. The row stands. |

## Losing both the store and the `recovery` file

Release 0.4.0 adopted the volumes into a new installation, since it believed any host. Its manual didn't promise that: it calls the file "the only way to rebuild" the machine. Such volumes look exactly like those of a machine that was moved
from another installation, so they are left alone with their members running, and `ebb export --from` reads them.
