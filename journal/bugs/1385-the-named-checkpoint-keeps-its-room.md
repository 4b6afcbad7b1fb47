# Bug 1385: a second recovery needs the room of a fourth checkpoint

**Found** with the mend of [1383](1383-sleeper-removes-a-former-layout.md), whose price it is.

**How it shows.** A recovery is interrupted after it has stored a step anew, so the disks hold that step twice. The next stores it anew too, from the one that the witness or the mark does not name. Without room for a fourth checkpoint it stops, and loses nothing.

**Cause.** The named checkpoint must stay until another is named. A recovery takes the other one if the named one lacks files or copies. On several disks without a witness it also takes an unmarked rewriting, which a sleeper may yet mark.

**Fix.** None yet; [the options](../witness.md#sleepers) that keep to the stated room need a new format or give up the checkpoint before.

**Test.** `Retention.ARewritingThatLacksACopyDoesNotDisplaceItsSource` allows the fourth checkpoint only where a witness has named the rewriting. `Retention.ASecondRecoveryKeepsToTheStatedRoom` is a strict expected failure.
