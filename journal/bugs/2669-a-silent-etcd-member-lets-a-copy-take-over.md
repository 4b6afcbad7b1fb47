# Bug 2669: a silent member of etcd lets a copy take a waiting run over

**Found** by a model that tested 0.10.0 and had not written it.

**How it showed.** The first machine died, and with it the first of three members of etcd. A copy was resumed, and went on.

**Cause.** Each renewal opened a new client, which spent its whole 5 s on the first member.

**Fix.** `StandBy` keeps its client, and tries again after a second. All clients of a process begin with the member that has last answered any of them. A start watches the record for longer by the time that its own first read took.

**Test.** `Etcd.BeginsWithTheMemberThatHasAnsweredAnotherClient`, and `nor_one_whose_first_members_of_etcd_are_silent` in `tests/cli/witness/test_witness.py`.
