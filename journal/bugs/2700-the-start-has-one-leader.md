# Bug 2700: at a start, the first machine's link carries the calls of all

**Found** by the model that mended [bug 2633](2633-a-storm-of-calls.md), as what is left of it. **Open.**

**How it shows.** Until the ranks have started, the leader exchanges a message with every machine four times a second, or every 2 s if the answers are slow. So its link must carry about 1.5 packets a second for each machine of the list, by calculation. With fewer, it never hears all of them at once, and the start ends after `--timeout`.

**Cause.** The leader drafts the terms from the state of every machine's folder, and no two of those are alike. So they cannot travel as the news of a wait does.

**Tried.** Calls at a start yield to a full link ([bug 2701](2701-no-start-on-narrow-links.md)), which lowers the need about eightfold. The rest would take a tree that gathers each folder's state once, and passes the terms down. That was not built.

**Test.** The expected failure is `Agreement.NorDoesOneAtAStart`.
