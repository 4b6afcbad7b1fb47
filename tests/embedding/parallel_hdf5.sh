#!/usr/bin/env bash
# An HDF5 whose header needs MPI is used with MPI, and left out without it. Neither breaks the build.
set -euo pipefail
cmake=$1 compiler=$2 source=$3
scratch=$(mktemp -d)
trap 'rm -rf "$scratch"' EXIT
cd "$scratch"

mkdir mock
printf '#include <mpi.h>\ninline int H5open() { int is; return MPI_Initialized(&is); }\n' >mock/hdf5.h
cat >mock/FindHDF5.cmake <<END
set(HDF5_FOUND TRUE)
add_library(HDF5::HDF5 INTERFACE IMPORTED)
target_include_directories(HDF5::HDF5 INTERFACE "$scratch/mock")
END
printf '#ifdef HAS_HDF5\n#include <hdf5.h>\nint main() { return H5open() + 5; }\n#else\nint main() {}\n#endif\n' >user.cpp
cat >CMakeLists.txt <<END
cmake_minimum_required(VERSION 3.22)
project(user LANGUAGES CXX)
set(CMAKE_MODULE_PATH "$scratch/mock")
include("$source/cmake/Hdf5.cmake")
spikemux_find_hdf5()
add_executable(user user.cpp)
if(TARGET spikemux_hdf5)
  target_link_libraries(user PRIVATE spikemux_hdf5)
  target_compile_definitions(user PRIVATE HAS_HDF5)
endif()
END

status_with() {
  "$cmake" -S . -B build -DCMAKE_CXX_COMPILER="$compiler" "$@" >&2 && "$cmake" --build build >&2 && build/user
  echo $?
}
[[ $(status_with) == 5 ]]
[[ $(status_with -DCMAKE_DISABLE_FIND_PACKAGE_MPI=ON) == 0 ]]
