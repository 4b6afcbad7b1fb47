# Bug 1162: a machine that reads its messages late is dismissed as outdated

**Found** by a model that ran the tests under heavy load. `test_a_log_that_the_run_has_gone_on_without_is_refused` failed once, on a build without the fix of [1160](1160-old-calls-dismiss-a-late-machine.md).
Reading that fix showed two more ways to the same end. **Fixed.**

**How it showed.** A run ends, and is resumed at once with a machine that has missed that end: it was left out, has rebooted, or has a new disk. That machine exits with 3 and says that the others have gone on without it.
It needs to lose its core at the wrong moment, for longer than the time between the end and its command, which in a script is about 50 ms. No step is lost. With SIGSTOP at the end of the handshake, real launchers that had the fix of 1160 showed it.

**Cause.** A state says how long ago the run last simulated. The receiver compared that with its command's age at its last turn, to allow for the time that the message had lain unread. That fell short twice:

- The machine with the higher index finishes a handshake in one turn, and reads the state that came with it in the next.
- A leader compared the stored states again before it drafted terms, by then with the age of the present turn.

**Fix.** The comparison is made once, when the message is read, and its result is stored. The age that it uses does not advance in a turn in which a link came up.
Once one message has proved that an epoch is younger than the command, later ones do not undo that. Otherwise a long pause would hide an overtaken command, which the leader's second comparison used to catch. Messages are unchanged.
As after 1160, the delay of a working link still counts.

**Tests.** In `tests/launch/agreement_test.cpp`, `APauseAtTheEndOfAHandshakeDismissesOnlyAnOvertakenCommand` and `ALeaderThatReadsLateDraftsTheTermsOfACommandThatIsNotOvertaken` failed before.
`ALongPauseDoesNotHideThatALeadersCommandIsOvertaken` guards what must stay.
