#!/bin/sh
# Shows that the fault simulation can fail: plants each bug of planted/ in a copy of the sources, and expects
# some seed to catch it. Usage: plant_bugs.sh [SEEDS]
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

failing_seeds >"$copy/clean"
if [ -s "$copy/clean" ]; then
  echo "Some seeds fail without a planted bug:"
  cat "$copy/clean"
  exit 1
fi

status=0
for bug in "$here"/planted/*.patch; do
  patch --silent --backup -d "$copy" -p1 <"$bug"
  failing_seeds >"$copy/found"
  echo "$(basename "$bug" .patch): caught by $(wc -l <"$copy/found") of $seeds seeds"
  head -n 1 "$copy/found"
  [ -s "$copy/found" ] || status=1
  file=$copy/$(sed -n 's|^+++ b/||p' "$bug")
  cp "$file.orig" "$file"
done
exit $status
