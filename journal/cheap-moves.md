# Cheap moves

This follows [the live moves](live-moves.md). The figures are still being taken.
