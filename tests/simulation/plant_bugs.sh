#!/bin/sh
# Shows that the simulations can fail: plants each bug of planted/ in a copy of the sources, and expects some
# seed of fault_simulation to catch it, or else the command in the patch's line "Test: PROGRAM ARGUMENT...".
# Usage: plant_bugs.sh [SEEDS]
set -eu
seeds=${1:-3000}
here=$(cd "$(dirname "$0")" && pwd)
copy=$(mktemp -d)
trap 'rm -rf "$copy"' EXIT

(cd "$here/../.." && cp -r CMakeLists.txt pyproject.toml cmake include src "$copy")
mkdir "$copy/tests"
cp -r "$here" "$copy/tests"
cmake -S "$copy" -B "$copy/build" -DSPIKEMUX_TESTS=ON -DSPIKEMUX_MPI=OFF >/dev/null

test_of() {
  sed -n 's/^Test: //p' "$1" | grep . || echo "fault_simulation --count $seeds --max-failures $seeds"
}

passes() {
  cmake --build "$copy/build" --target "${1%% *}" --parallel 8 >/dev/null || exit 2
  (cd "$copy/build/bin" && sh -c "./$1") >"$copy/output"
}

for bug in "$here"/planted/*.patch; do test_of "$bug"; done | sort -u | while read -r command; do
  passes "$command" || { echo "$command fails without a planted bug:"; cat "$copy/output"; exit 1; }
done

status=0
for bug in "$here"/planted/*.patch; do
  patch --silent --backup -d "$copy" -p1 <"$bug"
  if passes "$(test_of "$bug")"; then verdict=MISSED status=1; else verdict=caught; fi
  echo "$(basename "$bug" .patch): $verdict; $(grep -E 'seeds failed|FAILED TEST' "$copy/output")"
  grep -m 1 '^seed' "$copy/output" || true
  file=$copy/$(sed -n 's|^+++ b/||p' "$bug")
  cp "$file.orig" "$file"
done
exit $status
