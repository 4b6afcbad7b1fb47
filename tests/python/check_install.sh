#!/usr/bin/env bash
# Installs the package from a built wheel and from this repository's git URL (so: its last commit), each
# outside the checkout. With each it runs a learning model on several processes, the tutorial's script, and a
# script with models in NESTML.
#
#   tests/python/check_install.sh [PYTHON]
#
# PYTHON (default python3) needs pip, NumPy and scikit-build-core. Nothing is downloaded.
set -euo pipefail

python=$("${1:-python3}" -c 'import sys; print(sys.executable)')
repository=$(cd "$(dirname "$0")/../.." && pwd)
scratch=$(mktemp -d)
trap 'rm -rf "$scratch"' EXIT
cd "$scratch"
unset PYTHONPATH SPIKEMUX_PROGRAM
# With CMAKE_CXX_COMPILER_LAUNCHER=ccache, both builds find the objects of build-test/release: they have its compiler
# and flags, and lie as deep inside their sources.
export TMPDIR=$scratch XDG_DATA_HOME=$scratch CCACHE_BASEDIR=$scratch SKBUILD_BUILD_DIR=build-wheel/release
export CXX=${CXX:-c++} SKBUILD_CMAKE_DEFINE=SPIKEMUX_WERROR=ON
mkdir checkout
git -C "$repository" ls-files -z --cached --others --exclude-standard |
  tar -C "$repository" --null --files-from - --ignore-failed-read -c | tar -C checkout -x
offline=(--quiet --no-index --no-build-isolation)

# The manual's rule learns from a neuron whose equations the package must bring along.
awk '/^```/ { ++fences; next } fences == 1' "$repository/docs/nestml.md" >rule.nestml
cp "$repository/tests/data/nestml/alpha.nestml" .
cat >equations.py <<'PYTHON'
import nest
from pynestml.codegeneration.nest_code_generator_utils import NESTCodeGeneratorUtils

module, neuron, rule = NESTCodeGeneratorUtils.generate_code_for("alpha.nestml", "rule.nestml", post_ports=["post_spikes"])
nest.Install(module)
source, target = nest.Create("hh_psc_alpha", params={"I_e": 700.0}), nest.Create(neuron, params={"I_e": 900.0})
nest.Connect(source, target, syn_spec={"synapse_model": rule, "weight": 20.0})
nest.Simulate(200)
weight = nest.GetConnections(source, target).weight
assert weight > 22, weight
PYTHON

install_and_run() {
  local environment=$scratch/$1 source=$2
  "$python" -m venv --system-site-packages --without-pip "$environment"
  "$environment/bin/python" -m pip install "${offline[@]}" "$source"
  "$environment/bin/python" - "$environment" <<'PYTHON'
import sys

import spikemux

folder = sys.argv[1]
assert spikemux.__file__.startswith(folder), spikemux.__file__
model = spikemux.Model(200, seed=1)
model.add_synapse_type("learning", "stdp_synapse")
for name, size in {"E": 4000, "I": 1000}.items():
    model.add_population(name, size, "iaf_psc_exp", params={"V_m": spikemux.uniform(-70, -55)})
    model.add_stimulus("poisson_generator", name, rate=8000, weight=30)
    model.add_projection("E", name, "fixed_indegree", indegree=400, weight=10, delay=1.5, synapse_type="learning")
    model.add_projection("I", name, "fixed_indegree", indegree=100, weight=-60, delay=1.5)
run = spikemux.run(model, f"{folder}/run", processes=4, threads=2, duration=100, progress=False)
spikemux.resume(run, duration=200, processes=3, progress=False)
spikemux.reference(model, f"{folder}/reference")
assert len(run.spikes()) > 1000
assert run.weights("learning")["weight"].std() > 0
run.plot(f"{folder}/plot.svg")
PYTHON
  "$environment/bin/spikemux" compare "$environment/run" "$environment/reference"
  awk '/^```/ { inside = /python/; next } inside' "$repository/docs/tutorial.md" >network.py
  "$environment/bin/python" -m spikemux.nest network.py 5000 | grep spikes/s
  "$environment/bin/python" -m spikemux.nest --processes 2 equations.py
}

"$python" -m pip wheel "${offline[@]}" --no-deps --wheel-dir wheels ./checkout
install_and_run from-wheel wheels/spikemux-*.whl
install_and_run from-git "git+file://$repository"
