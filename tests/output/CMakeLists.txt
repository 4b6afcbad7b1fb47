spikemux_add_test(output spikemux::output spikemux::checkpoint)
