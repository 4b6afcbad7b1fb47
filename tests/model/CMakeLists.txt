spikemux_add_test(model spikemux::model)
