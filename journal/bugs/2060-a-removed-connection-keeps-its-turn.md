# Bug 2060: a removed connection keeps its turn

**Found** before 0.10.0 by a model that had not written the code, by reading and then beside NEST 3.11. No release has it.

**How it shows.** A script connects, disconnects and connects the same pairs with one plastic model, with no `Simulate` between. The new connections have parameters of their own, from `Connect` or from a later `set`.
They then learn with the removed connections' values, or with the type's. `get` still gives the values that the script wanted. In one case a weight ended at 10 where NEST's did at 50.

**Cause.** A row of `[[synapse_values]]` names a synapse by its *turn* among those of its pair and type. The script counted removed connections too, and the program counts only those that it builds.

**Fix.** Removed connections take no turn, and get no row. All connections of one model between two neurons go together, so a later `Disconnect` changes no other's turn.

**Test.** `test_pairs_that_are_joined_again_get_their_own_parameters`.
