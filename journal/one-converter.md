# One converter for earlier releases

**The problem.** Five releases were known in 33 files, down to a neuron's coefficients. A stored run was judged by a list of flaws, by a second simulation in the old arithmetic, and
by its origins' folders. Of the 22 bugs of that part, 16 were found while an earlier fix was tested, and each list had holes: a flawed line passed with all origins in place, a plastic run
of 0.4.0 parted from the reference after 16 s without a word, and readers said nothing of a record that `resume` refused.

**The decision.** `src/launch/conversion` turns a folder into format 5 from its own files, and lists what is safe. Any other run is marked, and goes on only with an option.
Of the 66 stored folders in `tests/data`, 15 are safe. 0.5.1 refuses or stops 21 of them; now all go on but one, whose saved sum had overflowed.

**Where the converted files go.**

| Option | Verdict |
| --- | --- |
| Replace `model.toml` and then `run.json` | Two renames, so a crash leaves a folder that neither release takes, and a refusal must undo both. |
| Convert into scratch, and install after the machines have agreed | Each of 256 ranks on a shared folder would write all rows, and a new disk fetches the model from `model/` before that. |
| Add files under new names, and replace `run.json` last | Chosen. One rename commits, the old release can go on until then, and the model's transfer, spares and checks are unchanged. |

Readers first converted into a scratch folder, as `branch` does. But `weights | head` ends by a signal, which would leave all rows there, so they read the old text through the frozen reader.

**Pending sums.** A stored sum's key has as many bits for the plane as the grid needs. Today's grid of a plastic model has more planes than that of 0.4.0, so after the old arithmetic
was removed, such checkpoints failed with "pending input does not fit the model". The first idea was to read checkpoints up to the conversion's step the old way. That fails once such a step is
computed again, and a branch stores its origin's items anew, so neither the step nor the file's version tells. So the width is a fact of the run (`sum_keys`): it is kept for good, the bits mean nothing,
and each sum is dealt out to today's planes when it is loaded. A branch of 0.4.0 with another gain can need two widths, as `planes-branch` does.

**A wrong guess.** A run counted as summed alike if its grid's last plane was today's. That passed `tiny-jumps`, whose one plane is the same, and whose record does equal the reference. But 0.5.1 refused
it, and the list is of what is known to be safe, so all tiny jumps are doubtful.

**What is lost.** A folder cannot show which release made the middle branch of three, so a line that began before 0.5.0 is doubtful from its second branch on, even if 0.5.1 made both.
`nested/last` has the counts of its origin's origin, but not whether that was a branch of 0.3.0, so its first steps are refused too. `run --resume` reads the user's file by today's rules, and refuses
it if those differ.

**Evidence.** Each stored folder that the real 0.5.1 resumes was taken to 450 ms by it; `release-0.5.1/continued.json` has the digests, and the tests compare with those.
In 1,890 drawn lines of one to three runs by the real programs of all five releases, each of the 956 safe ones went on to the digests and samples of both 0.5.1's `resume` and a line that 0.5.1 made anew.
Each of the 771 doubtful ones that 0.5.1 resumes gave its spikes.
