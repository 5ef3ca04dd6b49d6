# A revoked token made another at a copy from before the first host

**Found by** a model's independent test of a known limit.

**How it showed.** A control machine's home was copied before any host joined, and later started with `--from-copy`. A revoked admin's token made another, which outlasted the hosts' return.

**Cause.** A store with no hosts passed for a new installation, which has nobody to ask about revocations, although a person had called it a copy.

**Fix.** A copy believes its earlier tokens only once hosts have joined. Treating it as a lost store would have kept it from ever taking a first host, if it really had none.

**Cost.** Such a copy may need a new token for its first host.

**Left.** A disk's snapshot that is started without `--from-copy` still equals a new installation.

**Tests.** `a_copy_from_before_the_first_host_believes_no_token_until_hosts_have_joined`, and `security/revoked_token_makes_another_at_an_early_snapshot`.
