#!/bin/sh
# Shows that the fault simulation can fail: plants each bug of planted/ in a copy of the sources, and expects
# some seed to catch it, or else the test program that a line "Test: NAME" in the patch names.
# Usage: plant_bugs.sh [SEEDS]
set -eu
seeds=${1:-3000}
here=$(cd "$(dirname "$0")" && pwd)
copy=$(mktemp -d)
trap 'rm -rf "$copy"' EXIT

(cd "$here/../.." && cp -r CMakeLists.txt cmake include src "$copy")
mkdir "$copy/tests"
cp -r "$here" "$copy/tests"
cmake -S "$copy" -B "$copy/build" -DSPIKEMUX_TESTS=ON -DSPIKEMUX_MPI=OFF >/dev/null

failing_seeds() {
  cmake --build "$copy/build" --target fault_simulation --parallel 8 >/dev/null
  "$copy/build/bin/fault_simulation" --count "$seeds" --max-failures "$seeds" | grep '^seed' | sort -k2 -n
}

failing_tests() {
  cmake --build "$copy/build" --target "$1" --parallel 8 >/dev/null
  "$copy/build/bin/$1" | grep '^\[  FAILED  \] .* ms)$' || true
}

programs=$(sed -n 's/^Test: //p' "$here"/planted/*.patch | sort -u)
failing_seeds >"$copy/clean"
for program in $programs; do failing_tests "$program" >>"$copy/clean"; done
if [ -s "$copy/clean" ]; then
  echo "Some seeds or tests fail without a planted bug:"
  cat "$copy/clean"
  exit 1
fi

status=0
for bug in "$here"/planted/*.patch; do
  patch --silent --backup -d "$copy" -p1 <"$bug"
  program=$(sed -n 's/^Test: //p' "$bug")
  if [ -n "$program" ]; then failing_tests "$program"; else failing_seeds; fi >"$copy/found"
  echo "$(basename "$bug" .patch): $(wc -l <"$copy/found") failures in ${program:-$seeds seeds}"
  head -n 1 "$copy/found"
  [ -s "$copy/found" ] || status=1
  file=$copy/$(sed -n 's|^+++ b/||p' "$bug")
  cp "$file.orig" "$file"
done
exit $status
