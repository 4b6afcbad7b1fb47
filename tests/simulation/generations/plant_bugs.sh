#!/bin/sh
# Plants each bug of planted/ in a copy of the sources, and expects some seed to catch it.
# Usage: plant_bugs.sh [SEEDS]
set -eu
seeds=${1:-3000}
here=$(cd "$(dirname "$0")" && pwd)
copy=$(mktemp -d)
trap 'rm -rf "$copy"' EXIT

(cd "$here/../../.." && cp -r CMakeLists.txt cmake include src "$copy")
mkdir "$copy/tests"
cp -r "$here/.." "$copy/tests/simulation"
cmake -S "$copy" -B "$copy/build" -DSPIKEMUX_TESTS=ON -DSPIKEMUX_MPI=OFF >/dev/null

passes() {
  cmake --build "$copy/build" --target generation_simulation --parallel 8 >/dev/null || exit 2
  "$copy/build/bin/generation_simulation" 1 "$seeds" >"$copy/found"
}

passes || { echo "Some seeds fail without a planted bug:"; cat "$copy/found"; exit 1; }
status=0
for bug in "$here"/planted/*.patch; do
  patch --silent --backup -d "$copy" -p1 <"$bug"
  if passes; then status=1; fi
  echo "$(basename "$bug" .patch): $(tail -n 1 "$copy/found")"
  head -n 1 "$copy/found"
  file=$copy/$(sed -n 's|^+++ b/||p' "$bug")
  cp "$file.orig" "$file"
done
exit $status
