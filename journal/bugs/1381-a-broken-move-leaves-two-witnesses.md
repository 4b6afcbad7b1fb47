# Bug 1381: a move that breaks off leaves two witnesses

**Found** before any release, by a model that had not written the rules. It read them, and the fault simulation then showed it.

**How it showed.** A job died in its move of the witness from a to b. The run moved on to c, and saved. The first command, given again, went on from its old step beside that run.
After a first mend, a move back to a did the same.

**Cause.** The first swap of a move wrote a record that counted at once, before the old one pointed to it.

**Fix.** [A record moves under a new random key](../witness.md#moves), which only the old record's pointer tells.

**Test.** `Witnessed.AMoveThatBrokeOffLeavesNoSecondWitness`, and the plot `break_off_moves` in `simulation.HistoriesLoseNoReportedStep`.
