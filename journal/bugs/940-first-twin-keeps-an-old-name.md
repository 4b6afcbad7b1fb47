# Bug 940: `[[first_twin]]` kept a population's old name

**Found** before 0.8.1 by a model that had not written the code, and tested the fixes of branches and scripts.

**How it showed.** A branch renamed a population on which it inherited or needed a first twin. It was refused with "unknown population", for a key that the user never wrote. No release had this.

**Cause.** The fix of [bug 794](794-changed-twin-shifts-the-others.md) copied `target` from the origin's document, with the origin's names.

**Fix.** That of [bug 871](871-renaming-undoes-a-set.md): the origin's document first takes the branch's names, by the populations' positions.

**Test.** `test_a_first_twin_follows_its_renamed_population` in `tests/cli/branches/test_branch_twins.py`.
