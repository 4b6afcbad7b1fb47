# Bug 340: a power loss could keep only the copies of a branch's unsaved start

**Found by.** A model that read the fixes of bugs 234 and 251. It was not seen on a real disk.

**How it would show.** The branch is refused as saved for another model, until its folder is removed. Nothing saved is lost.

**Cause.** `remove_unsaved_start` tells such a start by the originals, and so removes the copies first. Nothing made the disk keep that order.

**Fix.** It syncs the folder after each series.

**Test.** `Branch.SyncsTheRemovalOfAnUnsavedStartsCopiesBeforeItRemovesTheOriginals`.
