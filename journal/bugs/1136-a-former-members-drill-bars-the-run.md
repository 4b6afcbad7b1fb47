# Bug 1136: a drill with a former member's folder barred the live run

**Found** in 0.8.2's tests by a model that had not written the code. It was a rest of [1082](1082-drill-bars-the-real-secret.md), and no release has it.

**How it showed.** A machine was left out at a `resume`, and its old folder was tried with spares under a new secret. During that same `resume`, it took a dead machine's place. It refused the run's present secret, and the healthy machines exited. Nothing was lost.

**Cause and fix.** Those of [1133](1133-a-late-machine-passes-its-own-bar.md): it looked its bars up by the meeting before the command, which it had joined.

If the run has not started again since that machine was in it, the machine still asks for a new secret. The others are then just like the replaced machines of [565](565-two-replaced-machines-vouch.md).

**Test.** `a_drill_with_a_former_members_folder_does_not_keep_it_from_joining_waiting_machines` in `tests/cli/test_barred_secrets.py`.
