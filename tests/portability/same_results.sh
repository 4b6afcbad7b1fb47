#!/usr/bin/env bash
# Checks that another build of the program gives this one's spikes, deliveries and learned weights, for a static
# model, a plastic one and one whose synapses are drawn at each spike, and that it goes on from this one's checkpoint.
#
#   tests/portability/same_results.sh THIS_PROGRAM OTHER_PROGRAM
this=$(realpath "$1") other=$(realpath "$2")
source "$(dirname "$0")/../../scripts/common.sh"
scratch=$(mktemp -d)
trap 'rm -rf "$scratch"' EXIT

digests() { jq -c '[.spikes, .record_digest, .delivery_digest]' "$1/report.json"; }

# check MODEL MILLISECONDS [SYNAPSE_TYPE]
check() {
  local name folder
  name=$scratch/$(basename "$1" .toml)
  "$this" run "$1" --out "$name-this" --audit --duration "$2" --threads 2 --sharing "$sharing"
  "$other" run "$1" --out "$name-other" --audit --duration "$2" --processes 2 --threads 2 --sharing "$sharing"
  "$this" run "$1" --out "$name-both" --audit --duration $(($2 / 2)) --threads 2 --sharing "$sharing"
  "$other" resume "$name-both" --duration "$2"
  jq -e '.spikes > 100' "$name-this/report.json" >/dev/null
  for folder in "$name-other" "$name-both"; do
    "$this" compare "$name-this" "$folder"
    diff <(digests "$name-this") <(digests "$folder")
    if (($# < 3)); then continue; fi
    "$this" weights "$name-this" --synapse-type "$3" >"$scratch/weights"
    "$other" weights "$folder" --synapse-type "$3" | cmp - "$scratch/weights"
  done
  echo "Equal, with vectors $(jq -r .vector_target "$name-this/report.json" "$name-other/report.json" | xargs)"
}

sharing=auto
check models/cortex_small.toml 40
check tests/cli/plastic.toml 2000 learning
sharing=by-block # or so few synapses would be stored
check tests/cli/by_source.toml 100 static_synapse
