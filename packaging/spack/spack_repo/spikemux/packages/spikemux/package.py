"""The Spack recipe. docs/installing.md says how to use it, and how far it was tested."""

from pathlib import Path

from spack.package import conflicts, depends_on, requires, variant, version, when
from spack_repo.builtin.build_systems.cmake import CMakePackage


class Spikemux(CMakePackage):
    """A spike exchange library for simulators of spiking neural networks, and a simulator built on it."""

    git = Path(__file__).resolve().parents[6].as_uri()  # the checkout that holds this recipe

    version("main", branch="main")

    variant("simulator", default=True, description="Build the simulator, not only the library")
    variant("mpi", default=True, description="Build the MPI transport")
    variant("hdf5", default=True, when="+simulator", description="Export SONATA files")
    variant("cairo", default=False, when="+simulator", description="Plot to PNG and PDF")
    variant("etcd", default=True, when="+simulator", description="Keep a witness in etcd")

    requires("platform=linux")
    conflicts("%gcc@:11", msg="It needs the C++20 of GCC 12")

    depends_on("c", type="build")
    depends_on("cxx", type="build")
    depends_on("cmake@3.22:", type="build")
    depends_on("pkgconfig", type="build")
    depends_on("xxhash@0.8:")
    depends_on("fmt@9: +pic")
    depends_on("libsodium")
    depends_on("mpi", when="+mpi")
    depends_on("hdf5", when="+hdf5")
    depends_on("cairo +png +pdf", when="+cairo")
    depends_on("curl", when="+etcd")
    with when("+simulator"):
        depends_on("highway@1.0.3:")
        depends_on("hwloc@2.1:")
        depends_on("tomlplusplus@3.3:")
        depends_on("cli11@2.1:")
        depends_on("nlohmann-json@3.11:")

    def cmake_args(self) -> list[str]:
        names = ("simulator", "mpi", "hdf5", "cairo", "etcd")
        return [self.define(f"SPIKEMUX_{name.upper()}", self.spec.satisfies(f"+{name}")) for name in names]
