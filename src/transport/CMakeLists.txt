pkg_check_modules(sodium REQUIRED IMPORTED_TARGET GLOBAL libsodium)
spikemux_add_library(transport PUBLIC spikemux::base PRIVATE PkgConfig::sodium EXCLUDE /mpi_[^/]*$)
