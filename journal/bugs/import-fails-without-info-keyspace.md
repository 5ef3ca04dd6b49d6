# An import failed for want of a warning

**Found by** a model's independent test of the warning about a server's other databases. No release had it.

**How it showed.** With a source's user who may not run `INFO keyspace`, every key was loaded and the command then exited 1.

**Cause.** The question for the warning counted as part of the reading.

**Fix.** If it fails, there is no warning.

**Test.** `import_fails_without_info_keyspace`.
