# Bug 2666: in a shared folder, a cut makes `status` name every rank

**Found** in 0.10.0 by a model that tested it and had not written it.

**How it showed.** One of five machines lost the others, but kept the file server. `waiting_for` had all five ranks.

**Cause.** `status` united what all ranks said, and each side of a cut names the other.

**Fix.** It believes the waiting rank that the fewest others name, and of equals the first. What the ranks that this one names say is left out.

**Test.** `Status.TheLargerSideOfACutIsBelievedOrElseTheFirst`.
