# Bug 474: a row that is commented out with `#` and a tab is refused if its last cell is empty

**Found by.** A model that tested the fix of bug 464, which caused it.

**How it shows.** Below `source target weight delay note` with tabs, the line `# 3 4 5 1` with an empty note gives status 2. Release 0.5.0 skipped it.

**Cause.** Those are also the bytes of a padded row whose source a spreadsheet has shown as `#`.

**What was done.** The refusal stays, since the line is ambiguous and the message names the remedy. Taking it for a comment would drop padded rows in silence again. The changelog has the upgrade step.

**Test.** None of its own. `EdgeMeaningTest.ACellOfMarksAloneBeforeATabMakesNoComment` holds the cases on either side.
