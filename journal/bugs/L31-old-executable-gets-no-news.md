# Lost members with the old executable got no news
Status: fixed

**Found by** the tester of L31's fix, a model, by reading. After `finalize-upgrade` the promoted replicas refused every call from 0.5.0. Lost members of that release took the refusal for silence, and started a second chain.

**Cause.** The check of versions came before the call's purpose. The released executable cannot be taught to heed a refusal.

**Fix.** A call for news is answered at any version. Its JSON only ever gains fields.

**Test.** `a_node_of_any_version_gets_news`. **Cost:** none.
