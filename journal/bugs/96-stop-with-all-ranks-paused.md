# Bug 96: a launcher whose ranks were all paused never acted on SIGTERM

**Found** by a model that tested 0.4.0 independently, in its test of the running cluster.

**How it showed.** It said "saving and stopping", and waited without limit. The other machines heard nothing.

**Cause.** Only ranks counted the 10 s, and only ranks could pass a stop on.

**Fix.** The launcher gives up once all its ranks have been stopped and without a sign for 10 s. It asks for both, since a rank may also be
silent in a write to a slow disk (bug 8). While ranks are held up, the launchers pass a stop on among themselves, through their leader.

**Test.** `tests/cli/saving/test_endings.py`: `a_launcher_whose_ranks_are_all_paused_sees_to_the_stop`.
