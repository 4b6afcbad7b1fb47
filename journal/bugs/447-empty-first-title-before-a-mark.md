# Bug 447: a header with an empty first title and a second that begins with `#` lost a column

**Found by.** A model that tested the fix of [bug 434](434-empty-cell-beside-a-tab.md).

**How it showed.** pandas' index above `#syn`, with tabs and an empty last column, shifted all columns with status 0. Other such files were refused although they were right.

**Cause.** The line passed for an indented, commented header, so the empty title was dropped with the `#`.

**Fix.** If the marked title is none of the four known ones, the empty titles before it are columns. A header that really was indented and commented then has too many titles for its rows, which is refused by name.

**Test.** `EdgeMeaningTest.AnEmptyTitleBeforeOneWithAMarkIsAColumn`, which failed before.
