spikemux_add_library(engine PUBLIC spikemux::exchange spikemux::checkpoint spikemux::model
                            PRIVATE spikemux::wiring spikemux::dynamics spikemux::replay spikemux::numerics)
