# Bug 454: a host's branch depended on its origin's only disk

**Mended in 0.6.0:** every file names its origin; see [stored facts](../stored-facts.md).

**Found by** a model that tested the library.

**How it showed.** An origin ran on one machine, and its branch on two, with `Origin{folder}`. After the first disk was lost, every start said that the origin holds no checkpoint.
After it came back old, every start said that the branch was saved for another model. Nothing was removed.

**Cause.** A branch's files hold one digest of its model, the origin's model and its first step. `run()` takes the origin's model from the origin's files, and looked for the first step only up to the origin's present one.

**Fix, for the old disk.** If the host gives only the folder, the search begins at the branch's own latest step. A step that the host gives still bounds it.

**Why the lost disk stays open.** The digest can be solved for the origin's part, but it has a solution for every model. So a branch that took its origin from its own files would accept any other model,
and go on into a wrong record. The origin must be stored beside the digest, which changes the format, and was not tried. Until then the start is refused, and a host that kept the result of `origin_in()` goes on.

**Cost.** None.

**Tests.** `Branch.GoesOnIfItsOriginsOnlyDiskIsOlderThanItsFirstStep` failed before. `Branch.GoesOnIfItsOriginsOnlyDiskIsLost` is expected to fail.
