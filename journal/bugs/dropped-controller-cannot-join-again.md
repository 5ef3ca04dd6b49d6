# A dropped controller can't join again

**Found by** an independent test of the controllers, by a model.

**How it showed.** After a rotation, `ebb up --join` in a former controller's home said that no controller led.

**Cause.** A home with a token counted as joined, and so kept its old keys.

**Fix.** It enlists again if the leader at the URL doesn't list it.

**Cost.** A start with `--join` and a token file waits up to 2 s for that answer.

**Test.** The script `dropped_controller_cannot_join_again`.
