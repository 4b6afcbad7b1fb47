# Bug 1305: a `stream` beside `draws` was ignored

**Found** in 0.8.2 by a model that had not written the code, in its test of the promises.

**How it showed.** `--set stimulus.0.stream=1` gave the only stimulus, which had `draws`, the same noise as before. A stream of 2 was refused.

**Cause.** A stream up to the number of sections passed as an old position. It had to, since a section with `draws` held its position against the others although it never used it.

**Fix.** Such a section holds no stream, and a new run refuses any `stream` beside `draws` that have another. A branch lists the streams that it has only kept in `passed_streams`.

**The same kind.** Every key of the model's readers was traced to its use. One more was overruled in silence: a high `stream` on a section whose random values all have `draws` of their own. It is refused too, for populations as well.
The other keys without an effect have nothing to act on, such as `outside` without bounds or `stream` where nothing is random, or are idle in NEST too, such as a weight onto a parrot.

Stored runs with such keys go on, since [only a new run refuses them](../draws-by-name.md#refusals-that-stored-runs-do-not-meet).

**Tests.** `tests/cli/models/test_draws.py`: `a_stream_that_draws_would_overrule_is_refused`, `a_stream_that_the_draws_of_all_values_overrule_is_refused` and `a_section_with_draws_leaves_its_position_to_another`.
