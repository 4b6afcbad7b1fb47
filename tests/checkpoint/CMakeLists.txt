spikemux_add_test(checkpoint spikemux::checkpoint)
