# Bug 694: `False` gave an option its default

**Found** in 0.7.1 as a lead of a model that had not written the code, in its test of scripts and the other clients.

**How it showed.** `spikemux.run(compression=False, checkpoint_every=False)` ran with both on `auto`.

**Cause.** `as_options` took every `False` for a flag that is left out.

**Fix.** The four options that can be turned off get their word for it, and `compression=True` means `on`. Those that cannot, such as `timeout`, refuse `False`.

**Test.** `tests/python/test_commands.py`: `false_turns_an_option_off_or_is_refused`.
