spikemux_add_test(wiring spikemux::wiring spikemux::numerics)
