# Create reports an earlier backup

Found by an independent test of the operator's tools, by a model.

- **How it showed.** The orchestrator's store was put back while `ebb backup create` waited, and the command reported an earlier backup as its own.
- **Cause.** It knew its request only by the place.
- **Fix.** It knows it by its number, and asks again if another has ended in its stead.
- **Test.** The script.
