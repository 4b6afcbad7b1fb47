#!/usr/bin/env bash
# Checks what scripts/install-with-conda has put into PREFIX, without activating that environment.
#
#   tests/portability/check_conda.sh THIS_PROGRAM PREFIX
this=$(realpath "$1") prefix=$(realpath "$2")
source "$(dirname "$0")/../../scripts/common.sh"
scratch=$(mktemp -d)
trap 'rm -rf "$scratch"' EXIT
program=$prefix/bin/spikemux

if ldd "$program" | grep -F ' => ' | grep -vF " => $prefix/" | grep -vE 'lib(c|m|dl|rt|util|pthread)\.so'; then
  echo "The program takes these libraries from outside $prefix." >&2
  exit 1
fi
tests/portability/same_results.sh "$this" "$program"

# The optional parts: MPI, HDF5 and cairo.
"$prefix/bin/mpirun" --allow-run-as-root --map-by :OVERSUBSCRIBE --mca pml ob1 --mca btl self,sm -n 2 \
  "$program" run tests/cli/plastic.toml --out "$scratch/run"
jq -e '.transport == "mpi"' "$scratch/run/report.json" >/dev/null
"$program" spikes "$scratch/run" --format sonata --output "$scratch/spikes.h5"
"$program" plot "$scratch/run" --output "$scratch/run.png"
