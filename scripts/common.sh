# What the scripts share. Sourcing it changes to the top of the repository.
# shellcheck shell=bash
set -euo pipefail
cd "$(dirname "${BASH_SOURCE[0]}")/.."

announce() { printf '\n== %s\n' "$*"; }

# Exits unless every further argument is one of the words in the first.
require_among() {
  local argument
  for argument in "${@:2}"; do
    if [[ " $1 " != *" $argument "* ]]; then
      echo "Unknown argument '$argument'; choose from: $1" >&2
      exit 2
    fi
  done
}

# How many compilers a build may run, beside so many builds in all (default 1). Unless CMAKE_BUILD_PARALLEL_LEVEL
# says: one for each core, but no more than the memory holds, since a compiler takes up to 1.5 GB.
# shellcheck disable=SC2120
compile_jobs() {
  if [[ -n ${CMAKE_BUILD_PARALLEL_LEVEL:-} ]]; then
    echo "$CMAKE_BUILD_PARALLEL_LEVEL"
    return
  fi
  awk -v cores="$(nproc)" -v builds="${1:-1}" '/^MemAvailable/ { fit = int($2 / 1500000 / builds)
                                    print (fit < 1 ? 1 : fit < cores ? fit : cores) }' /proc/meminfo
}

# Replaces this shell by the command, in a namespace with more process ids. Returns if it can get no more.
# The tests use up 32,768 ids every 20 s, and a signal for a dead process then hits another test's. Open MPI sends
# such signals for 2 s, each to the whole group of the id's new owner.
restart_with_more_ids() {
  local apart=(unshare --pid --mount-proc --kill-child) limit=/proc/sys/kernel/pid_max offered
  offered=$("${apart[@]}" cat "$limit" 2>/dev/null) || return 0
  if ((offered > $(<"$limit"))); then exec "${apart[@]}" "$@"; fi
}

# Prints nothing if there is none.
find_conda() { command -v micromamba || command -v mamba || command -v "${CONDA_EXE:-conda}" || true; }

# Installs what is missing of the named groups of packages.txt.
install_packages() {
  local group package packages wanted=() missing=() as_root=()
  while read -r group packages; do
    if [[ -n $group && " $* " == *" $group "* ]]; then read -ra wanted <<<"${wanted[*]} $packages"; fi
  done <scripts/packages.txt
  if ! command -v apt-get >/dev/null; then
    echo "This system has no apt-get. Going on, assuming that it has the equivalents of: ${wanted[*]}"
    return
  fi
  for package in "${wanted[@]}"; do
    [[ $(dpkg-query -W -f '${db:Status-Status}\n' "$package" 2>/dev/null) == installed* ]] || missing+=("$package")
  done
  if ((${#missing[@]} == 0)); then return; fi
  announce "Installing ${missing[*]}"
  if ((EUID != 0)); then
    command -v sudo >/dev/null || { echo "There is no sudo here: install them as root, then try again." >&2; exit 1; }
    as_root=(sudo)
  fi
  "${as_root[@]}" apt-get -qq -o DPkg::Lock::Timeout=300 update
  "${as_root[@]}" env DEBIAN_FRONTEND=noninteractive \
    apt-get -qq -o DPkg::Lock::Timeout=300 install --no-install-recommends "${missing[@]}" >/dev/null
}

# Puts Debian's etcd into .tools/etcd, unless there is one. Installing the package would start a service.
unpack_etcd() (
  if [[ -x .tools/etcd/usr/bin/etcd ]] || command -v etcd >/dev/null || ! command -v apt-get >/dev/null; then return; fi
  announce "Unpacking etcd-server in .tools/etcd"
  mkdir -p .tools/etcd/lists/partial
  cd .tools/etcd
  options=(-qq -o APT::Sandbox::User="$(id -un)" -o Dir::State::lists="$PWD/lists" -o Dir::Cache="$PWD/lists")
  apt-get "${options[@]}" update
  apt-get "${options[@]}" download etcd-server
  dpkg-deb --extract etcd-server_*.deb .
  rm -r lists etcd-server_*.deb
)

# The Python that sees the packages installed above. The first one on the PATH may be another.
system_python() { if [[ -x /usr/bin/python3 ]]; then /usr/bin/python3 "$@"; else python3 "$@"; fi; }

# Configures the folder named first with tests and warnings as errors, and any further options.
configure_checked_build() {
  cmake -S . -G Ninja --log-level=WARNING -DSPIKEMUX_TESTS=ON -DSPIKEMUX_WERROR=ON -B "$@"
}

# Installs Python packages that Debian lacks into a folder of their own.
install_tool() {
  announce "Installing ${*:2} in $1"
  rm -rf "$1"
  if command -v micromamba >/dev/null; then
    micromamba create --quiet --yes --prefix "$1" --channel conda-forge python=3.11 "${@:2}"
  else
    system_python -m venv "$1" && "$1/bin/pip" install --quiet "${@:2}"
  fi
}
