# Credentials that only a person ends

A review asked that four more things end by themselves. In each, Ebb sees the same in a history where ending it is right and in one where that breaks a promise. None was built.

| What lives on | The two histories | Why Ebb can't refuse in both |
|---|---|---|
| A retired host's identity | The empty machine was handed back, or it waits in its rack for `ebb retire --undo`. | Its gateway must go on sending late clients elsewhere, it may stand in as a keeper, and `--undo` needs no new token. `ebb forget` is the word that tells them apart. |
| The `admin` and `shared` tokens after a rotation | The caller is a thief, or a kubeconfig that the manual told somebody to make. They send the same bytes. | A rotation and an upgrade promise to fail no request. `ebb token revoke` ends either for good. |
| The authority's old key, while a rotation waits for a host | A certificate by the old key is that host's, or was made by a thief in its name. | The host's members hold replicas and votes, and may be serving while only its agent is away. Cutting them off could stop shards. `ebb forget` ends the wait, and `status` names the host. |
| A host's power to speak as any member of its clusters | A member shows another host's certificate because that host lies, or because the verifier's list of members is old, as after a restart without the orchestrator. | A cluster must restart without the orchestrator. The check would also guard little: the host's gateway may read and write every key, and its own member votes and serves copies. |
