# Bug 1243: a question that no value answers

**Found** in 0.8.2's tests by a model that had not written the code. 0.8.1 refuses the same file with another message.

**How it shows.** The origin has `--set stimulus.in1.phase=90`. A branch's file renames that stimulus, and gives the name `in1` to a `poisson_generator`. `branch` asks for the `phase` of both, and then refuses it as an unknown key of the new one.

**Cause.** The merge did not know which keys a model has. So a stimulus that kept its name and got another model inherited a key that no option could remove, even where nothing was in doubt.

**Fix.** Once the branch's options are applied, a stimulus or recorder loses each inherited key that its model lacks, and no question names such a key. The lists of keys are those of the model's reader. A key that the file or an option gives is still refused.
An option that replaces the whole list of sections now answers all questions about them.

**Test.** `AKeyThatItsModelLacksIsNeitherInheritedNorAskedFor` in `tests/model/inheritance_test.cpp`, and the second sweep of drawn edits there.
