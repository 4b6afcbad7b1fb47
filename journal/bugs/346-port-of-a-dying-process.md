# Bug 346: a command right after a kill could not listen

**Found by** `test_a_command_that_is_killed_anywhere_can_be_given_again`, once, on a machine with six times as many busy threads as cores.

**How it showed.** The next command exited with 3: "Address already in use".

**Cause.** Most likely a killed process whose first thread had ended, and whose others still held the socket. That was not observed. The start gave up at its first try.

**Fix.** It tries for 2 s. A port that really is another program's is named that much later.

**Test.** `tests/cli/machines/test_busy_ports.py`.
