# Trial of several machines takes productions backup

Found by an independent test of the operator's tools, by a model.

- **How it showed.** A trial of all machines' homes wrote to production's place, if the hosts were copied one request after the control machine.
- **Cause.** The hosts' later record replaced the one that `--from-copy` had marked.
- **Fix.** A record brings no right to a place if it is adopted from copied files, or over that mark.
- **Test.** `a_copy_adopts_no_right_to_its_originals_backups`, and the script.
- **Cost.** If the store is lost and the first host to rejoin was just moved, backups wait for `--take-over`.
