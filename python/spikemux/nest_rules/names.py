"""The names that NEST 3.10 or 3.11 has. They tell what is lacking here from what is a mistake there too."""


def _names(text: str) -> frozenset[str]:
    return frozenset(text.split())


NODE_MODELS = _names("""
    ac_generator aeif_cond_alpha aeif_cond_alpha_astro aeif_cond_alpha_multisynapse
    aeif_cond_beta_multisynapse aeif_cond_exp aeif_psc_alpha aeif_psc_delta aeif_psc_delta_clopath
    aeif_psc_exp amat2_psc_exp astrocyte_lr_1994 cm_default correlation_detector correlomatrix_detector
    correlospinmatrix_detector dc_generator eprop_iaf eprop_iaf_adapt eprop_iaf_adapt_bsshslm_2020
    eprop_iaf_bsshslm_2020 eprop_iaf_psc_delta eprop_iaf_psc_delta_adapt eprop_readout
    eprop_readout_bsshslm_2020 erfc_neuron gamma_sup_generator gauss_rate_ipn gif_cond_exp
    gif_cond_exp_multisynapse gif_pop_psc_exp gif_psc_exp gif_psc_exp_multisynapse ginzburg_neuron
    glif_cond glif_psc glif_psc_double_alpha hh_cond_beta_gap_traub hh_cond_exp_traub hh_psc_alpha
    hh_psc_alpha_clopath hh_psc_alpha_gap ht_neuron iaf_bw_2001 iaf_bw_2001_exact iaf_chs_2007
    iaf_chxk_2008 iaf_cond_alpha iaf_cond_alpha_mc iaf_cond_beta iaf_cond_exp iaf_cond_exp_sfa_rr
    iaf_psc_alpha iaf_psc_alpha_multisynapse iaf_psc_alpha_ps iaf_psc_delta iaf_psc_delta_ps iaf_psc_exp
    iaf_psc_exp_htum iaf_psc_exp_multisynapse iaf_psc_exp_ps iaf_psc_exp_ps_lossless iaf_tum_2000
    ignore_and_fire inhomogeneous_poisson_generator izhikevich lin_rate_ipn lin_rate_opn mat2_psc_exp
    mcculloch_pitts_neuron mip_generator multimeter noise_generator ou_noise_generator parrot_neuron
    parrot_neuron_ps poisson_generator poisson_generator_ps pp_cond_exp_mc_urbanczik pp_psc_delta
    ppd_sup_generator pulsepacket_generator rate_transformer_gauss rate_transformer_lin
    rate_transformer_sigmoid rate_transformer_sigmoid_gg_1998 rate_transformer_tanh
    rate_transformer_threshold_lin siegert_neuron sigmoid_rate_gg_1998_ipn sigmoid_rate_ipn
    sinusoidal_gamma_generator sinusoidal_poisson_generator spike_dilutor spike_generator spike_recorder
    spike_train_injector spin_detector step_current_generator step_rate_generator tanh_rate_ipn
    tanh_rate_opn threshold_lin_rate_ipn threshold_lin_rate_opn voltmeter volume_transmitter
    weight_recorder
""")
_WITH_BOTH_VARIANTS = _names("""
    bernoulli_synapse clopath_synapse cont_delay_synapse ht_synapse jonke_synapse quantal_stp_synapse
    static_synapse static_synapse_hom_w stdp_dopamine_synapse stdp_facetshw_synapse_hom
    stdp_nn_pre_centered_synapse stdp_nn_restr_synapse stdp_nn_symm_synapse stdp_pl_synapse_hom
    stdp_pl_synapse_hom_ax_delay stdp_synapse stdp_synapse_hom stdp_triplet_synapse tsodyks2_synapse
    tsodyks_synapse tsodyks_synapse_hom urbanczik_synapse vogels_sprekeler_synapse
""")
_WITH_HPC_ONLY = _names("eprop_synapse eprop_synapse_bsshslm_2020")
_WITHOUT_VARIANTS = _names("""
    diffusion_connection eprop_learning_signal_connection eprop_learning_signal_connection_bsshslm_2020
    gap_junction rate_connection_delayed rate_connection_instantaneous sic_connection
""")
SYNAPSE_MODELS = _WITHOUT_VARIANTS.union(
    (name + suffix for name in _WITH_BOTH_VARIANTS for suffix in ("", "_hpc", "_lbl")),
    (name + suffix for name in _WITH_HPC_ONLY for suffix in ("", "_hpc")),
)
RECORDING_BACKENDS = _names("ascii memory mpi screen sionlib")
CONNECTION_RULES = _names("""
    all_to_all conngen fixed_indegree fixed_outdegree fixed_total_number one_to_one pairwise_bernoulli
    pairwise_poisson symmetric_pairwise_bernoulli
""")
KERNEL_ATTRIBUTES = _names("""
    T_max T_min adaptive_target_buffers biological_time buffer_size_spike_data buffer_size_target_data
    build_info connection_rules cycle_time_log data_path data_prefix dict_miss_is_error
    eprop_learning_window eprop_reset_neurons_on_update eprop_update_interval growth_curves
    growth_factor_buffer_spike_data growth_factor_buffer_target_data keep_source_table local_num_threads
    local_spike_counter max_buffer_size_target_data max_delay max_num_syn_models max_update_time
    memory_size min_delay min_update_time modules mpi_rank ms_per_tic network_size node_models
    num_connections num_corrections num_processes off_grid_spiking overwrite_files prepared print_time
    recording_backends recv_buffer_size_secondary_events resolution rng_seed rng_type rng_types
    send_buffer_size_secondary_events spike_buffer_grow_extra spike_buffer_resize_log
    spike_buffer_shrink_limit spike_buffer_shrink_spare stimulation_backends
    structural_plasticity_synapses structural_plasticity_update_interval synapse_models tics_per_ms
    tics_per_step time_communicate_prepare time_communicate_prepare_cpu time_construction_connect
    time_construction_connect_cpu time_construction_create time_construction_create_cpu time_simulate
    time_simulate_cpu to_do total_num_virtual_procs update_time_limit use_compressed_spikes use_wfr
    verbosity wfr_comm_interval wfr_interpolation_order wfr_max_iterations wfr_tol
""")
# Below `nest`, and only those that spikemux.nest lacks.
OTHER_NAMES = _names("""
    Compartments DisableStructuralPlasticity EnableStructuralPlasticity NestModule Receptors
    SetAcceptableLatency SetMaxBuffered SonataNetwork TripartiteConnect help lib ll_api.init
    ll_api.nestkernel ll_api.set_communicator ll_api.shutdown nestkernel_api server set_communicator
    versionchecker visualization
""")


def is_nest_model(name: str) -> bool:
    return name in NODE_MODELS or name in SYNAPSE_MODELS
