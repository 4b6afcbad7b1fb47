# Bug 1162: a machine that reads its messages late is dismissed as outdated

**Found** by a model that ran the tests under heavy load. `test_a_log_that_the_run_has_gone_on_without_is_refused` failed once, on a build without the fix of [1160](1160-old-calls-dismiss-a-late-machine.md).
Reading that fix showed two more ways to the same end, and `options_that_never_ran_give_way_to_later_ones` failed once in the same way. **Fixed.**

**How it showed.** A run ends, and is resumed at once with a machine that has missed that end: it was left out, has rebooted, or has a new disk. That machine exits with 3 and says that the others have gone on without it.
It needs to lose its core at the wrong moment, for longer than the time between the end and its command, which in a script is about 50 ms. No step is lost. With SIGSTOP at the end of the handshake, real launchers that had the fix of 1160 showed it.

**Cause.** A state says how long ago the run last simulated. The receiver compared that with its command's age at its last turn, to allow for the time that the message had lain unread. That fell short twice:

- The machine with the higher index finishes a handshake in one turn, and reads the state that came with it in the next.
- A leader compared the stored states again before it drafted terms, by then with the age of the present turn.

A delay at the sender or on the way was not allowed for at all.

**Fix.** A first fix kept the age from advancing in a turn in which a link came up. That was a second special case, and left the other delays, so the design changed.
An epoch that looks younger than the command is now only a suspicion. The launcher puts a new question, and neither drafts nor takes terms until the answer has come. The answer was written after the question,
so an age in it that is below the command's age at the question is proof, whatever the delays. If the answer proves nothing and took over a second, the launcher asks again, twice at most (bug 1253).
Messages are unchanged. Only a start with such a suspicion costs one more round trip. A command that was overtaken by less than that round trip counts as the later one.

**Tests.** In `tests/launch/agreement_test.cpp`, `NoDelayOfMessagesDismissesACommandThatIsNotOvertaken` failed before. `NoDelayOfMessagesHidesThatACommandIsOvertaken` and
`APauseBeforeTheQuestionIsReadDoesNotHideItEither` guard what must stay.
