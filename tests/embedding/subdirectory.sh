#!/usr/bin/env bash
# A host that adds the tree with add_subdirectory builds and runs without the simulator's dependencies.
set -euo pipefail
cmake=$1 compiler=$2 source=$3
scratch=$(mktemp -d)
trap 'rm -rf "$scratch"' EXIT
cd "$scratch"

cat >CMakeLists.txt <<END
cmake_minimum_required(VERSION 3.22)
project(host LANGUAGES CXX)
add_subdirectory("$source" spikemux EXCLUDE_FROM_ALL)
add_executable(host host.cpp)
target_link_libraries(host PRIVATE spikemux::exchange)
END
cat >host.cpp <<'END'
#include <spikemux/exchange.hpp>
int main() {
  const spikemux::FanOut all{1e6, 1e8};
  return spikemux::Exchange::predict({spikemux::Placement::round_robin(1000000, 1)}, 1, {&all, 1}, 0).rows > 0 ? 0 : 1;
}
END

absent=()
for package in hwy CLI11 tomlplusplus nlohmann_json HDF5 MPI GTest; do
  absent+=("-DCMAKE_DISABLE_FIND_PACKAGE_$package=ON")
done
"$cmake" -S . -B build --no-warn-unused-cli -DCMAKE_CXX_COMPILER="$compiler" "${absent[@]}"
"$cmake" --build build --parallel 4
build/host
