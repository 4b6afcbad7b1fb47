# Bug 2970: a focal `fixed_outdegree` outgrows the plan

**Found** by a model that tested the fix of [bug 2844](2844-a-focal-input-outgrows-the-plan.md), and had not written it. Earlier releases have it too.

**How it showed.** Bug 2844's sheet on 8 processes, with `fixed_outdegree` and the same mask. `plan` gave a checkpoint of 3.6 MB, but the largest had 25.9 MB, and a run in the planned room stopped at its second one. No result changes.

**Cause.** That fix asks a sample of targets how many synapses they expect. Under this rule the sources choose, so a target cannot tell, and the plan still spread the synapses evenly.

**Fix.** Reading the model lets up to 1,024 sources seek about 1,024 targets in all, and the plan treats those as it does the other samples. Each seeks only a few, so the cost does not grow with the outdegree.
Without multapses, a source's first few choices lie closer together than all of them do. So a steep kernel can make the plan somewhat too large.

**Test.** `test_the_plan_holds_the_checkpoint_of_the_patch_that_an_input_reaches` in `tests/cli/disks/test_crowded_states.py`.
