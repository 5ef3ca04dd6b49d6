# A restored control machine moves an endpoint

**Found by** an independent test of the controllers, by a model.

**How it showed.** A live cluster's endpoint went to the port of its destroyed namesake.

**Cause.** The endpoint remembered ports by name.

**Fix.** A remembered port beats a published one only for the same cluster id.

**Cost.** None.

**Test.** The script `restored_control_home_moves_an_endpoint`.
