#!/usr/bin/env bash
# Cross-compiles the program for aarch64 in FOLDER. FOLDER/spikemux then runs it under emulation.
#
#   tests/portability/build_aarch64.sh FOLDER
folder=$(realpath -m "$1")
source "$(dirname "$0")/../../scripts/common.sh"
export AARCH64_ROOT=$PWD/.tools/aarch64
packages=(libfmt-dev libfmt9 libxxhash-dev libsodium-dev libsodium23 libhwloc-dev libhwloc15 libudev1 libhwy-dev
  libhwy1 libtomlplusplus-dev libcli11-dev nlohmann-json3-dev)

# With lists of its own, so that the system's packages and architectures stay as they are.
unpack_libraries() (
  apt=$AARCH64_ROOT/apt
  mkdir -p "$apt/lists/partial" "$apt/cache"
  cd "$apt"
  touch status
  options=(-qq -o APT::Architecture=arm64 -o APT::Architectures=arm64 -o APT::Sandbox::User="$(id -un)"
    -o Dir::State::lists="$apt/lists" -o Dir::State::status="$apt/status" -o Dir::Cache="$apt/cache")
  apt-get "${options[@]}" update
  apt-get "${options[@]}" download "${packages[@]}"
  for package in *.deb; do dpkg-deb --extract "$package" "$AARCH64_ROOT"; done
  echo "${packages[*]}" >"$AARCH64_ROOT/unpacked"
)

if ! grep -qsxF "${packages[*]}" "$AARCH64_ROOT/unpacked"; then unpack_libraries; fi
cmake -S . -B "$folder" -G Ninja --log-level=WARNING --toolchain tests/portability/aarch64.cmake \
  -DSPIKEMUX_WERROR=ON -DSPIKEMUX_MPI=OFF -DSPIKEMUX_HDF5=OFF -DSPIKEMUX_CAIRO=OFF -DSPIKEMUX_ETCD=OFF
cmake --build "$folder" --parallel "$(compile_jobs)"

cat >"$folder/spikemux" <<END
#!/bin/sh
exec qemu-aarch64 -L /usr/aarch64-linux-gnu -E LD_LIBRARY_PATH="$AARCH64_ROOT/usr/lib/aarch64-linux-gnu" \\
  "$folder/bin/spikemux" "\$@"
END
chmod +x "$folder/spikemux"
