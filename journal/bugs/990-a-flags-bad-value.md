# Bug 990: `--audit=junk` said only "stoll"

**Found** in 0.8.0 by a model that tested the command line.

**How it showed.** The message was `spikemux: stoll`, with status 1.

**Cause.** The parser's own exception passed through.

**Fix.** The value is checked as a truth value, so the message names the option, with status 2.

**Test.** `mistakes_in_the_options` in `tests/cli/input/test_bad_input.py`.
