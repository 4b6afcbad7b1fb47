#!/usr/bin/env bash
# Installs the package, builds the example hosts against it elsewhere, and checks that neither the layout, nor
# the compression, nor a kill and a resume, nor deadlines change their records or one bit of their neurons.
set -euo pipefail
cmake=$1 compiler=$2 source=$3 build=$4 mpiexec=$5
scratch=$(mktemp -d)
trap 'rm -rf "$scratch"' EXIT
cd "$scratch"

export OMPI_ALLOW_RUN_AS_ROOT=1 OMPI_ALLOW_RUN_AS_ROOT_CONFIRM=1 OMPI_MCA_rmaps_base_oversubscribe=1
export OMPI_MCA_hwloc_base_binding_policy=none OMPI_MCA_btl=self,vader OMPI_MCA_oob_tcp_if_include=lo
export OMP_WAIT_POLICY=passive # there may be more threads than cores

"$cmake" --install "$build" --prefix prefix --component library >/dev/null
cp -r "$source/examples/embedding" host
"$cmake" -S host -B host/build -DCMAKE_BUILD_TYPE=Release -DCMAKE_PREFIX_PATH="$scratch/prefix" \
  -DCMAKE_CXX_COMPILER="$compiler" >/dev/null
"$cmake" --build host/build --parallel 2

# simulate PROCESSES THREADS FOLDER STEPS COMPRESSION. Each rank notes its process id.
simulate() {
  # shellcheck disable=SC2016
  OMP_NUM_THREADS=$2 "$mpiexec" -n "$1" sh -c 'echo $$ >>"$1.pids"; exec host/build/izhikevich "$@"' sh "${@:3}"
}

fail() {
  echo "$*" >&2
  exit 1
}

# This run is far too long to end before it is killed.
simulate 2 4 killed 100000000 auto >killed.log 2>&1 &
launcher=$!
until grep -qs 'saved step 600' killed.log; do
  kill -0 "$launcher" || fail "The run ended by itself: $(cat killed.log)"
  sleep 0.02
done
xargs kill -KILL <killed.pids || true # the launcher may end the other rank first
if wait "$launcher"; then fail "The killed run reported success"; fi
saved=$(sed -n 's/^saved step //p' killed.log | tail -n 1)
steps=$((saved + 1200))

expected=$(simulate 1 1 reference "$steps" off | grep '^record')
read -r _ spikes _ <<<"$expected"
((spikes > steps)) || fail "The network hardly fires: $expected"

simulate 3 7 killed "$steps" on >resumed.log
(($(sed -n 's/^began after step //p' resumed.log) >= saved)) || fail "It went back before step $saved"
grep -qxF "$expected" resumed.log || fail "Resumed: $(tail -n 1 resumed.log), not $expected"

simulate 2 1 empty 0 auto >empty.log || fail "A run of no steps failed"
grep -q '^record: 0 spikes' empty.log || fail "A run of no steps: $(cat empty.log)"

for layout in 1x1 2x4 3x7; do
  for compression in auto on off; do
    record=$(simulate "${layout%x*}" "${layout#*x}" "$layout-$compression" "$steps" "$compression" | grep '^record')
    [[ $record == "$expected" ]] || fail "$layout with $compression: $record, not $expected"
  done
done
echo "All 11 runs of $steps steps gave the $expected"

# one_region LAYOUT WAY [FOLDER]. The run ends inside an interval.
one_region() { OMP_NUM_THREADS=${1#*x} "$mpiexec" -n "${1%x*}" host/build/one_region "${steps}" "${@:2}"; }
steps=2000
expected=$(one_region 1x1 at-once | grep '^record')
read -r _ spikes _ <<<"$expected"
((spikes > 2000)) || fail "The second host hardly fires: $expected"
for run in "1x1 deadline" "2x4 deadline" "3x7 deadline" "3x7 at-once"; do
  one_region "${run% *}" "${run#* }" >one_region.log
  grep -qxF "$expected" one_region.log || fail "$run: $(cat one_region.log), not $expected"
  waited=$(sed -n 's/^rows that waited: //p' one_region.log)
  [[ $run == *deadline ]] && ((waited > 0)) || [[ $run == *at-once && $waited == 0 ]] || fail "$run: $waited rows waited"
done
for fewer_threads in OMP_THREAD_LIMIT=2 OMP_DYNAMIC=true; do
  record=$(export "${fewer_threads?}" && one_region 1x64 deadline | grep '^record')
  [[ $record == "$expected" ]] || fail "With $fewer_threads: $record, not $expected"
done
steps=1000 one_region 2x3 deadline saved >/dev/null
record=$(one_region 3x2 deadline saved | grep '^record')
[[ $record == "$expected" ]] || fail "Resumed: $record, not $expected"
echo "All 8 runs of the second host gave the $expected"
