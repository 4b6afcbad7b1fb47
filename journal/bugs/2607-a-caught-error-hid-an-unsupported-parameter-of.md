# Bug 2607: a caught error hid an unsupported parameter of a trace

**Found by.** A model that tested 0.10.0 and had not written it.

**How it showed.** A script set `tau_post__for_SYNAPSE`, caught `NESTError`, and ended with 0 and another weight.

**Cause.** The names that NESTML generates counted as unknown to NEST too.

**Fix.** Setting or reading such a name, or a convolution, raises `UnsupportedError`.

**Test.** `test_what_only_nestml_can_do_is_unsupported_even_if_caught`.
