# A local gateway's new token kept the old one's users

**Found by** a model's independent test of local gateways.

**How it showed.** After `SIGUSR2` with a token that lacked a user, that user's open connection still wrote 15 s later.

**Cause.** A login was judged again only when the users' version rose, or when they changed within the process. Two tokens of one cluster show different users under the same version.

**Fix.** A process judges each login as it admits the connection, and an inherited one passes there too. That holds for hosts' gateways as well.

**Cost.** One lookup for each login.

**Tests.** `an_upgrade_to_a_narrower_token_ends_the_connections_of_its_other_users`, and `security/new_token_keeps_the_old_ones_users`.
