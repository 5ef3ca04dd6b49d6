# Import fails with own certificate

Found by an independent test of backups, by a model.

- **How it showed.** With `clients.pem` in place, `ebb import` loaded nothing.
- **Cause.** It connected as a stock client, and so was shown a certificate that it didn't trust.
- **Fix.** It connects as `ebb bench` does, and is shown Ebb's own.
- **Test.** The script.
