# A guessed token left no row in the audit

**Found by** a model's test of the manual's "every denial".

**Cause.** It was left out on purpose, since any stranger could then make the store sync.

**Fix.** Such denials are one series under the name `(unknown)`, which gains a row a minute at most. So strangers can cause one sync a minute and 1,000 rows in all, and push out no other row. A row has none of the caller's
words, since a mistyped token is nearly a secret. None is written until the keepers have been read, since a lost store knows no token.

**Cost.** The audit shows that somebody tried in that minute, but not who or how often.

**Test.** `unknown_tokens_are_audited_but_once_a_minute`.
