# Bug 543: a listed lesion missed multapses

**Found** in 0.7.1 by a model that had not written the code, in its test of open leads.

**How it showed.** `gain.set` listed two pairs with the weight 0. Four of their six connections kept 2,000 pA.

**Cause.** A pair's rows went to its connections in turn, as scripts need it, and further connections got none.

**Fix.** A pair's last row also serves all further connections. Scripts list every connection, so their results stay. Old runs keep the quirk `missed_multapses`. A refusal would have needed the wiring before the run, and would have asked users to count multapses.

**Test.** `tests/cli/branches/test_lesions.py`: `a_listed_pair_gets_new_weights_for_all_its_connections`.
