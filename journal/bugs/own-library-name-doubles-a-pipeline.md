# A renamed asyncio client's pipeline wasn't gathered

**Found by** an independent test of the known bugs, by a model.

**How it showed.** Under a name of the user's own, a 9.6 MB pipeline on a slow link ran up to four times.

**Cause.** The greeting that shows the asyncio client counted only if the name was empty.

**Fix.** It counts for every unknown name.

**Test.** `own_library_name_doubles_a_pipeline`: nothing of that pipeline runs now.

**Cost.** Such a pipeline is refused, as under the default name.

**Open.** With `protocol=2` as well, there is no such greeting. Gathering for all unknown libraries was rejected on paper: a shared connection that never falls silent would have all its requests refused.
