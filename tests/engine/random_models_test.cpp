// Properties over generated models and layouts. RC_PARAMS="seed=N max_success=M" tries others.
#include <fmt/format.h>
#include <gtest/gtest.h>
#include <rapidcheck.h>

#include <cstdlib>
#include <random>

#include "engine/harness.hpp"
#include "engine/verifying.hpp"
#include "simulator/numerics/vector_targets.hpp"
#include "support/sanitizer.hpp"

namespace spikemux::sim::test {
namespace {

/// The first two have pair STDP, and differ in their wiring.
enum class Family { by_target, by_source, declared_rules, protocols, dopamine };

constexpr const char* pair_stdp = R"(
  [[synapse_type]]
  name = "learning"
  model = "stdp_pl_synapse_hom"
  params = { lambda = 0.05, alpha = 0.3 }
  [[synapse_type]]
  name = "primed"
  copy_of = "learning"
  params = { Kplus = 1.0, tau_plus = 8.0 }
  [[synapse_type]]
  name = "bounded"
  model = "stdp_synapse"
  params = { lambda = 0.1, mu_plus = 0.5, Wmax = 30.0, tau_plus = 2.0 }
  [[synapse_type]]
  name = "bounded_below"
  model = "stdp_synapse_hom"
  params = { lambda = 0.1, mu_minus = 0.0, Wmax = -30.0 }
)";

/// Under the same names, and one more.
constexpr const char* declared_rules = R"(
  [[synapse_type]]
  name = "learning"
  model = "stdp_triplet_synapse"
  params = { Aplus = 0.01, Aminus = 0.1, Aplus_triplet = 0.05, Aminus_triplet = 0.02, tau_plus = 1.5, Wmax = 70.0 }
  [[synapse_type]]
  name = "primed"
  model = "stdp_nn_pre_centered_synapse"
  params = { lambda = 0.05, Kplus = 1.0, tau_plus = 8.0, mu_minus = 0.5 }
  [[synapse_type]]
  name = "bounded"
  model = "stdp_nn_restr_synapse"
  params = { lambda = 0.1, mu_plus = 0.5, Wmax = 30.0, tau_plus = 2.0 }
  [[synapse_type]]
  name = "bounded_symmetric"
  model = "stdp_nn_symm_synapse"
  params = { lambda = 0.1, mu_minus = 0.0, Wmax = 30.0, tau_plus = 2.0 }
  [[synapse_type]]
  name = "bounded_below"
  model = "vogels_sprekeler_synapse"
  params = { eta = 0.1, tau = 1.0, Wmax = -30.0 }
)";

constexpr const char* dopamine_rules = R"(
  [[synapse_type]]
  name = "learning"
  model = "stdp_dopamine_synapse"
  volume_transmitter = "reward"
  params = { A_plus = 3.0, b = 0.1, tau_n = 5.0, tau_c = 30.0, Wmax = 90.0 }
  [[synapse_type]]
  name = "primed"
  copy_of = "learning"
  params = { A_plus = 1.0, Kplus = 1.0, c = 0.5, n = 0.3, tau_plus = 1.0, tau_c = 2.0, Wmin = 0.5 }
  visits = { slice = 1.3, deliver_interval = 2 }
  [[synapse_type]]
  name = "bounded"
  model = "stdp_synapse"
  params = { lambda = 0.1, mu_plus = 0.5, Wmax = 30.0, tau_plus = 2.0 }
  [[synapse_type]]
  name = "bounded_below"
  model = "stdp_dopamine_synapse"
  volume_transmitter = "pain"
  params = { A_plus = 2.0, tau_c = inf, Wmin = -30.0, Wmax = 0.0 }
)";

class Generator {
 public:
  Generator(std::uint64_t seed, Family family)
      : seed_(seed),
        by_source_(family == Family::by_source),
        has_dopamine_(family == Family::dopamine),
        has_protocols_(family == Family::protocols || (has_dopamine_ && seed % 3 == 0)),
        has_declared_rules_(family == Family::declared_rules ||
                            (family == Family::protocols && seed % 2 == 0)),
        random_(seed) {}

  int between(int low, int high) { return low + static_cast<int>(random_() % (high - low + 1)); }

  template <class T>
  T one_of(std::initializer_list<T> choices) {
    return choices.begin()[between(0, static_cast<int>(choices.size()) - 1)];
  }

  Layout layout() {
    const auto threads = one_of<Thread>({1, 2, 3, 5, 8, 48});
    const auto workers = std::min(threads, one_of<Worker>({1, 2, 3, 4, 7, 24, 48}));
    return {static_cast<Rank>(between(1, workers > 8 ? 2 : 5)),
            threads,
            workers,
            by_source_ && between(0, 1) == 0
                ? Compression::on
                : one_of({Compression::automatic, Compression::on, Compression::off}),
            one_of({Sharing::automatic, Sharing::by_target, Sharing::by_source}),
            {.ring_bytes = one_of<std::size_t>({0, 16 << 10, 16 << 20}),
             .block_bytes = one_of<std::size_t>({0, 16 << 10, 512 << 10}),
             .shortest_stretch = one_of({0.0, 2.0}),
             .synapses_to_split = one_of({0.0, 0.0, 1e7}),
             .late_rows = one_of<std::size_t>({8, 1 << 16}),
             .block_neurons = by_source_ ? one_of<std::uint32_t>({0, 1, 100, 256, 256, 1024})
                                         : one_of<std::uint32_t>({0, 1, 1, 2, 13, 64, 150}),
             .piece_deliveries = one_of({0.1, 4096.0}),
             .shortest_part_due = one_of({0.0, 12.0}),
             .own_row_ns = layouts_++ % 2 == 0 ? 1e30 : 0,
             .deliveries_to_add_ahead = layouts_ % 3 == 0 ? 1e9 : 0},
            static_cast<Step>(between(0, 600)),
            between(0, 2) > 0};
  }

  Model model() {
    shortest_ms_ = one_of({0.1, 0.4, 1.5, 1.7, 3.1, 6.7, 12.8});
    only_static_ = between(0, 1) == 0 && !has_declared_rules_ && !has_protocols_ && !has_dopamine_;
    has_alike_weights_ = only_static_ && between(0, 2) > 0;
    std::string text = R"(
      [[synapse_type]]
      name = "copy"
      copy_of = "static_synapse"
      [[synapse_type]]
      name = "depressing"
      model = "tsodyks2_synapse"
      params = { U = 0.3, tau_rec = 40.0, tau_fac = 15.0 }
      [[synapse_type]]
      name = "twin"
      copy_of = "depressing"
      [[synapse_type]]
      name = "tiring"
      model = "tsodyks_synapse"
      params = { x = 0.8, y = 0.1, tau_rec = 30.0, tau_fac = 9.0 }
    )";
    const std::string rules = has_dopamine_         ? dopamine_rules
                              : has_declared_rules_ ? declared_rules
                                                    : pair_stdp;
    text += has_protocols_ ? with_protocols(rules) : rules;
    for (int left = between(1, 4); left > 0; --left) text += population();
    if (has_dopamine_) text += transmitters();
    for (int left = between(0, 9); left > 0; --left) text += projection();
    for (int left = between(0, 3); left > 0; --left) text += recorder(left);
    for (int left = between(0, 5); left > 0; --left) text += varying_stimulus();
    for (const char* type : {"learning", "twin", "bounded_below"}) {
      if (!has_protocols_ && !has_dopamine_) break;
      text += fmt::format(
          "[[recorder]]\nname = '{0}'\nmodel = 'weight_recorder'\nsynapse_type = '{0}'\n{1}\n{2}\n", type,
          one_of({"stop = 25.0", "senders = 'p0'", "targets = [1]"}), one_of({"", "start = 13.3"}));
    }
    text.insert(0, "quirks = ['shared_streams']\n");  // A stimulus's draws may hit another one's position.
    return model_from((by_source_ ? "wiring = 'by-source'\n" : "") + text,
                      between(300, one_of({600, 2600})) / 10.0, seed_ >> 1);
  }

 private:
  struct Group {
    int size;
    std::string model;
    int ports = 0;  ///< That are numbered.
    int axes = 0;   ///< Of its positions.
    bool parrot() const { return model == "parrot_neuron"; }
    /// A weight that moves the potential noticeably.
    double unit() const {
      return model == "iaf_psc_delta" || model == "izhikevich" ? 1.0
             : model.find("_cond_") != std::string::npos       ? 10.0
                                                               : 80.0;
    }
  };

  std::string with_protocols(std::string types) {
    for (std::size_t at = 0; (at = types.find("\n  params = ", at)) != std::string::npos;) {
      const std::size_t end = types.find('\n', at + 1);
      const std::string params = types.substr(at, end - at);
      const int sign =
          params.find("Wmax = -") == std::string::npos && params.find("Wmin = -") == std::string::npos ? 1
                                                                                                       : -1;
      const char* rate = params.find("A_plus") != std::string::npos  ? one_of({"A_minus", "b"})
                         : params.find("Aplus") != std::string::npos ? "Aminus"
                         : params.find("eta") != std::string::npos   ? "eta"
                                                                     : "lambda";
      std::string keys;
      if (between(0, 2) > 0) {
        keys += fmt::format("\nnormalization = {{ interval = {}, {} = {}, method = '{}', {} }}",
                            one_of({0.3, 7.1, 20.0}), one_of({"sum", "mean"}), sign * one_of({9, 50}),
                            one_of({"scale", "shift"}), one_of({"start = 0", "start = 14.2", "stop = 40"}));
      }
      if (between(0, 1) == 0) {
        keys += fmt::format(
            "\nschedule = [{{ start = {1}, params.{0} = 0 }}, {{ start = 21.3, params.{0} = 0.03{2} }}]",
            rate, one_of({0.1, 7.1, 20.0}),
            params.find("Wmax") == std::string::npos || has_dopamine_
                ? ""
                : fmt::format(", params.Wmax = {}", sign * one_of({8, 900})));
      }
      types.insert(end, keys);
      at = end + keys.size();
    }
    return types;
  }

  std::string population() {
    Group group{
        by_source_ ? one_of({2, 40, 64, 130, 300}) : one_of({1, 2, 17, 17, 64, 130}),
        one_of({"iaf_psc_exp", "iaf_psc_alpha", "iaf_psc_delta", "iaf_cond_exp", "parrot_neuron",
                "iaf_psc_exp_multisynapse", "iaf_psc_alpha_multisynapse", "izhikevich", "iaf_cond_alpha",
                "iaf_cond_exp_sfa_rr", "aeif_cond_exp", "aeif_cond_alpha", "glif_psc"})};
    if (group.model.ends_with("multisynapse") || group.model == "glif_psc")
      group.ports = one_of({1, 2, 3, 11});
    group.axes = one_of({0, 2, 2, 3});
    const std::size_t name = groups_.size();
    groups_.push_back(group);
    std::string text =
        fmt::format("[[population]]\nname = \"p{}\"\nsize = {}\nmodel = \"{}\"\nrecord = {}\n", name,
                    group.size, group.model, one_of({"true", "true", "true", "1", "false"}));
    if (group.axes > 0) text += positions(group);
    if (!group.parrot()) {
      text += "params = { " + own_parameters(group) +
              R"(V_m = { distribution = "uniform", min = -70.0, max = -54.0 }, )"
              R"(tau_minus = { distribution = "uniform", min = 10.0, max = 30.0 } })"
              "\n";
    }
    return text +
           fmt::format(
               "[[stimulus]]\nmodel = \"poisson_generator\"\ntarget = \"p{0}\"\nrate = {1}\nweight = {2}\n{4}"
               "[[stimulus]]\nmodel = \"spike_generator\"\ntarget = \"p{0}\"\n"
               "spike_times = [2.0, 2.0, 21.3]\nweight = {3}\n{5}"
               "[[stimulus]]\nmodel = \"spike_generator\"\ntarget = \"p{0}\"\nspike_times = [1.0, 1.0, 1.1, "
               "9.7]\n"
               "weight = {{ distribution = \"uniform\", min = -1, max = 2, scale = {2} }}\n"
               "delay = {{ distribution = \"uniform\", min = 0.1, max = 12 }}\n{6}",
               name, one_of({0, 30, 200}), group.unit(), 10 * group.unit(), receptor(group), receptor(group),
               receptor(group));
  }

  std::string transmitters() {
    std::string text;
    for (const char* name : {"reward", "pain"}) {
      text += fmt::format(
          "[[population]]\nname = '{0}'\nsize = 1\nmodel = 'volume_transmitter'\n"
          "[[stimulus]]\nmodel = 'poisson_generator'\ntarget = '{0}'\nrate = {1}\n"
          "[[projection]]\nsource = 'p0'\ntarget = '{0}'\nrule = 'fixed_indegree'\nindegree = {2}\n{3}\n",
          name, one_of({0, 100, 3000}), between(1, 9), delay());
    }
    return text;
  }

  std::string positions(const Group& group) {
    const bool is_flat = group.axes == 2;
    const int columns = 2 - group.size % 2;
    const std::string points = between(0, 2) == 0 ? fmt::format("shape = [{}, {}{}]", columns,
                                                                group.size / columns, is_flat ? "" : ", 1")
                               : is_flat ? "x = 'uniform()', y = 'uniform() ** 3', extent = [1.1, 1.5]"
                                         : "x = 'uniform()', y = 0, z = 'uniform()', extent = [2, 1, 2]";
    return fmt::format("positions = {{ {}, edge_wrap = {} }}\n", points, one_of({true, false}));
  }

  /// A rule with its weight and delay.
  std::string by_distance(double unit) {
    std::string text =
        one_of({"rule = 'pairwise_bernoulli'\np = 'exp(-distance / 0.2)'",
                "rule = 'pairwise_poisson'\npairwise_avg_num_conns = 'uniform() * (distance_x < 0.3)'",
                "rule = 'fixed_indegree'\nindegree = 20\np = 'exp(-9 * distance ** 2)'",
                "rule = 'fixed_outdegree'\noutdegree = 25\np = '1 / (0.1 + distance)'"});
    return text + fmt::format("\nweight = '{:e} * exp(-distance)'\ndelay = '{} + {} * distance'\n", unit,
                              shortest_ms_, one_of({1, 20}));
  }

  /// One that changes in every step, or with every spike.
  std::string varying_stimulus() {
    const int target = between(0, static_cast<int>(groups_.size()) - 1);
    const Group& to = groups_[target];
    const int kind = between(0, to.parrot() ? 1 : 3);
    const double unit = kind < 2 ? to.unit() : to.model == "izhikevich" ? 0.02 : 1;
    std::string text =
        fmt::format("[[stimulus]]\ntarget = 'p{}'\nstart = {}\n", target, one_of({0.0, 0.0, 7.3}));
    text += one_of({"", "stop = 27.9\n"});
    text += one_of({"", "draws = { stream = 9, start = 11.1 }\n"});
    text += one_of({"", "delay = 2.1\n", "delay = '0.1 + exponential()'\n",
                    "delay = { distribution = 'uniform', min = 0.1, max = 5 }\n"});
    text += fmt::format("weight = {{ distribution = 'uniform', min = {}, max = 1, scale = {} }}\n",
                        one_of({-1.0, 0.5}), unit);
    if (kind < 2) text += receptor(to);
    if (kind == 0)
      return text +
             "model = 'spike_generator'\nspike_times = [3, 9, 9, 9.1, 25]\nspike_weights = [4, -0.3, 7.1, 0, "
             "-5]\n";
    if (kind == 1) {
      return text + fmt::format(
                        "model = 'sinusoidal_poisson_generator'\nrate = 80\namplitude = 200\nfrequency = 45\n"
                        "individual_spike_trains = {}\n",
                        one_of({true, false}));
    }
    if (kind == 2) return text + "model = 'ac_generator'\namplitude = 300\nfrequency = 70\nphase = 10\n";
    text += one_of({"", "earlier = [{ mean = 500, std = 90, duration = 40, draws = { stream = 1 } }]\n"});
    return text +
           fmt::format("model = 'ou_noise_generator'\nstd = 200\ntau = 6\ndt = {}\n", one_of({0.1, 0.7}));
  }

  std::string own_parameters(const Group& group) {
    if (group.model == "izhikevich") {
      return fmt::format(
          "I_e = {{ distribution = 'normal', mean = 6, std = 3 }}, d = {}, consistent_integration = {}, ",
          one_of({"2", "{ distribution = 'uniform', min = 2, max = 8 }"}), one_of({true, false}));
    }
    std::string taus;
    for (int port = 0; port < group.ports; ++port)
      taus += one_of(
          {"0.5, ", "10, ", "'1 + exponential()', ", "{ distribution = 'uniform', min = 1, max = 4 }, "});
    if (group.model == "glif_psc") {
      return fmt::format("E_L = -50, t_ref = 1.05, tau_syn = [{}], {}{}", taus,
                         one_of({"", "after_spike_currents = true, ",
                                 "spike_dependent_threshold = true, voltage_reset_add = -9, "
                                 "after_spike_currents = true, adapting_threshold = true, "}),
                         one_of({"",
                                 "asc_amps = [{ distribution = 'normal', mean = -9, std = 5 }], asc_decay = "
                                 "[0.2], asc_r = [0.5], "}));
    }
    if (group.model.starts_with("aeif") || group.model.ends_with("sfa_rr")) {
      // The strongest currents fire an adaptive neuron several times in a step.
      const std::string own =
          one_of({"", "t_ref = 1, ", "Delta_T = { distribution = 'uniform', min = 0, max = 3 }, "});
      return fmt::format("I_e = {{ distribution = 'lognormal', mean = 6.7, std = {}, max = 2e5 }}, {}",
                         one_of({0.3, 0.3, 2.5}), group.model.starts_with("aeif") ? own : "");
    }
    return "I_e = { distribution = 'normal', mean = 330, std = 60 }, " +
           (taus.empty() ? "" : "tau_syn = [" + taus + "], ");
  }

  std::string receptor(const Group& target) {
    return target.ports == 0 ? "" : fmt::format("receptor_type = {}\n", between(1, target.ports));
  }

  std::string projection() {
    const int source = between(0, static_cast<int>(groups_.size()) - 1);
    const int target = between(0, static_cast<int>(groups_.size()) - 1);
    const Group& to = groups_[target];
    if (to.parrot() && groups_[source].parrot() && target <= source)
      return "";  // a loop would never stop growing
    const bool is_symmetric = has_declared_rules_ && between(0, 9) == 0;
    const std::string type = is_symmetric ? "bounded_symmetric"
                             : only_static_
                                 ? one_of({"static_synapse", "copy"})
                                 : one_of({"static_synapse", "copy", "depressing", "twin", "tiring",
                                           "learning", "primed", "bounded", "bounded_below"});
    const bool may_inhibit = type != "learning" && type != "primed" && !type.starts_with("bounded");
    const double odd_factor = has_alike_weights_ ? one_of({0.3, -0.7}) : one_of({1e-6, 1e-6, 0.0, -1e-30});
    const double unit = to.unit() * (may_inhibit               ? one_of({1.0, 1.0, -2.0, odd_factor})
                                     : type == "bounded_below" ? -1.0
                                                               : 1.0);
    if (to.axes > 0 && to.axes == groups_[source].axes && !to.parrot() && between(0, 2) == 0) {
      std::string keys = by_distance(unit);
      if (keys.find("pairwise") != std::string::npos && between(0, 1) == 0)
        keys += to.axes == 2 ? "mask.circular.radius = 0.4\n" : "mask.spherical.radius = 0.5\n";
      return fmt::format("[[projection]]\nsource = 'p{}'\ntarget = 'p{}'\nsynapse_type = '{}'\n{}{}", source,
                         target, type, keys, receptor(to));
    }
    const std::string keys = rule(groups_[source], to);
    const bool has_gaps = !to.parrot() && keys.find("one_to_one") == std::string::npos &&
                          !keys.starts_with("allow_") && between(0, 2) == 0;
    return fmt::format("[[projection]]\nsource = {}\ntarget = {}\nsynapse_type = \"{}\"\n{}\n{}\n{}\n{}",
                       members(source, has_gaps), members(target, has_gaps), type, keys,
                       weight(unit, may_inhibit), delay(), receptor(to));
  }

  /// A population, or with gaps some neurons of each that takes the same receptor_type, whatever its model.
  std::string members(int population, bool has_gaps) {
    if (!has_gaps) return fmt::format("'p{}'", population);
    std::string text = "[";
    int last = 0;
    for (const Group& group : groups_) {
      last += group.size;
      if (group.ports != groups_[population].ports || group.parrot() != groups_[population].parrot())
        continue;
      const int first = last - between(group.size / 2, group.size - 1);
      text += fmt::format("{{ first = {}, last = {}, step = {} }}, ", first, last, between(1, 3));
    }
    return text + "]";
  }

  std::string recorder(int name) {
    const int target = between(0, static_cast<int>(groups_.size()) - 1);
    const Group& group = groups_[target];
    const std::string common =
        fmt::format("[[recorder]]\nname = 'r{}'\ntarget = 'p{}'\nneurons = {}\nstart = {}\nstop = {}\n", name,
                    target, between(1, group.size), one_of({0.0, 3.3}), one_of({"25.0", "inf"}));
    if (group.parrot() || between(0, 1) == 0) {
      return common + fmt::format("model = 'weight_sampler'\nsynapse_type = '{}'\ninterval = {}\n",
                                  one_of({"learning", "primed", "bounded"}), one_of({0.7, 10.0}));
    }
    const bool has_currents = group.model == "iaf_psc_exp" || group.model == "iaf_psc_alpha";
    return common + fmt::format("model = 'multimeter'\nrecord_from = [{}'V_m']\ninterval = {}\n",
                                has_currents                ? "'I_syn_in', "
                                : group.model == "glif_psc" ? "'I', 'threshold', 'I_syn', "
                                : group.ports > 0           ? "'I_syn', 'I_syn_1', "
                                                            : "",
                                one_of({0.1, 1.0, 6.4}));
  }

  std::string rule(const Group& from, const Group& to) {
    if (by_source_ && !to.parrot() && from.size > 30 && between(0, 1) == 0) {
      const int indegree = between(1, 20);
      const std::string bans = one_of({"", "allow_autapses = false\n", "allow_multapses = false\n"});
      return bans + (between(0, 1) == 0
                         ? fmt::format("rule = 'fixed_indegree'\nindegree = {}", indegree)
                         : fmt::format("rule = 'fixed_total_number'\nN = {}", indegree * to.size));
    }
    switch (to.parrot() ? between(0, 1) : between(0, 6)) {
      case 0:
        return from.size == to.size ? "rule = \"one_to_one\"" : "rule = \"fixed_indegree\"\nindegree = 1";
      case 1:
        return fmt::format("rule = \"fixed_total_number\"\nN = {}", between(0, 2 * to.size));
      case 2:
        return fmt::format("rule = \"fixed_indegree\"\nindegree = {}", between(0, 40));
      case 3:
        return fmt::format("rule = \"pairwise_bernoulli\"\np = {}\nallow_autapses = false",
                           one_of({0.02, 0.3}));
      case 4: {
        const int outdegree = between(0, 30);
        const bool is_roomy = outdegree < to.size / 8;
        return fmt::format("rule = 'fixed_outdegree'\noutdegree = {}\n{}", outdegree,
                           is_roomy ? one_of({"allow_autapses = false", "allow_multapses = false"}) : "");
      }
      case 5:
        return fmt::format("rule = 'pairwise_bernoulli'\np = '{}'",
                           one_of({"uniform(0, 0.4)", "exp(-abs(source_index - target_index) / 4)"}));
      default:
        return "rule = \"all_to_all\"";
    }
  }

  std::string weight(double unit, bool may_change_sign) {
    if (unit == 0) return "weight = 0";
    switch (between(0, has_alike_weights_ ? 2 : 6)) {
      case 0:
        return fmt::format("weight = {:e}", unit);
      case 1:
        return fmt::format("weight = {{ distribution = \"uniform\", min = 0.5, max = 2, scale = {:e} }}",
                           unit);
      case 2:  // Many draws lie near the bounds.
        return fmt::format(
            "weight = {{ distribution = \"uniform\", min = 0.999999, max = 1.000001, scale = {:e} }}", unit);
      case 3:
        return fmt::format(
            "weight = {{ distribution = \"lognormal\", mean = -0.5, std = 0.8, scale = {:e} }}", unit);
      case 4:
      case 5:
        return fmt::format(
            "weight = '{:e} * {}'", unit,
            one_of({"exponential(0.7)", "0.3 * uniform_int(5)", "min(lognormal(), 1.1)",
                    "redraw(sin(normal(source_index)), min = 0)",
                    may_change_sign ? "conditional(uniform() < 0.7, 0.9, -1.3)" : "uniform() ** 2"}));
      default:
        return fmt::format("weight = {{ distribution = \"normal\", mean = 0.5, std = 1.0, {} scale = {:e} }}",
                           may_change_sign ? "" : "min = 0.0,", unit);
    }
  }

  std::string delay() {
    switch (between(0, 3)) {
      case 0:
        return fmt::format("delay = {}", shortest_ms_);
      case 1:
        return fmt::format("delay = {{ distribution = \"uniform\", min = {}, max = {} }}", shortest_ms_,
                           shortest_ms_ + one_of({0.3, 3.0, 90.0}));
      case 2:
        return fmt::format("delay = '{} + {}'", shortest_ms_,
                           one_of({"exponential(2)", "lognormal()", "uniform_int(4) + target_index / 9"}));
      default:
        return fmt::format("delay = {{ distribution = \"normal\", mean = {0}, std = 5.0, min = {0} }}",
                           shortest_ms_);
    }
  }

  std::uint64_t seed_;
  bool by_source_;  // Then populations span tiles, and most layouts and projections allow drawing.
  bool has_dopamine_;
  bool has_protocols_;  // Schedules and normalization.
  bool has_declared_rules_;
  std::mt19937_64 random_;
  double shortest_ms_ = 0;
  int layouts_ = 0;
  bool only_static_ = false;
  bool has_alike_weights_ = false;  // so that their sums are mostly counted in 32 bits
  std::vector<Group> groups_;
};

class RandomModels : public testing::TestWithParam<Family> {};

constexpr std::array family_names = {"ByTarget", "BySource", "DeclaredRules", "Protocols", "Dopamine"};
INSTANTIATE_TEST_SUITE_P(, RandomModels,
                         testing::Values(Family::by_target, Family::by_source, Family::declared_rules,
                                         Family::protocols, Family::dopamine),
                         [](const auto& family) { return family_names[family.index]; });

void for_random_seeds(const std::function<void(Generator&)>& property) {
  const bool is_brief = spikemux::test::is_sanitized || RandomModels::GetParam() >= Family::protocols;
  setenv("RC_PARAMS", is_brief ? "seed=2027 max_success=15" : "seed=2027 max_success=64", 0);
  EXPECT_TRUE(rc::check([&] {
    Generator generator(
        *rc::gen::noShrink(rc::gen::resize(rc::kNominalSize, rc::gen::arbitrary<std::uint64_t>())),
        RandomModels::GetParam());
    property(generator);
  }));
}

TEST_P(RandomModels, EqualTheReferenceOnAnyLayout) {
  for_random_seeds([](Generator& generator) {
    const Model model = generator.model();
    const Layout layout = generator.layout();
    RC_LOG() << layout;
    RC_ASSERT(simulate(model, layout) == reference_outcome(model));
  });
}

TEST_P(RandomModels, PassVerificationUnlessASampledSpikeIsMissing) {
  for_random_seeds([](Generator& generator) {
    Model model = generator.model();
    for (Population& population : model.populations) population.recorded = population.neurons.size;
    std::vector<Spike> record = reference_outcome(model).record;
    const std::uint32_t size = generator.between(1, 30);
    const std::vector<SourceId> sample = sample_to_verify(model, size, size).neurons;
    const auto verdict = [&] { return verdict_on(record, model, sample, generator.between(1, 3)); };
    RC_ASSERT(!verdict().difference.has_value());
    const auto sampled = std::ranges::find_first_of(record, sample, {}, &Spike::source);
    if (sampled == record.end()) return;
    const Spike missing = *sampled;
    record.erase(sampled);
    RC_ASSERT(verdict().difference.value_or(Verdict::Difference()).spike == missing);
  });
}

// An audit looks up every synapse's target, which a run without one mostly skips.
TEST_P(RandomModels, EqualTheReferenceWithoutAnAudit) {
  for_random_seeds([](Generator& generator) {
    const Model model = generator.model();
    const Layout layout = generator.layout();
    RC_LOG() << layout;
    RC_ASSERT(simulate(model, layout, false) == reference_outcome(model, false));
  });
}

TEST_P(RandomModels, EqualTheReferenceIfSpikesAreHeldBack) {
  for_random_seeds([](Generator& generator) {
    Model model = generator.model();
    model.is_branch = true;
    std::erase_if(model.recorders,
                  [](const Recorder& each) { return std::holds_alternative<WeightSampler>(each.model); });
    Layout layout = generator.layout();
    layout.holds = true;
    const bool audit = generator.between(0, 1) == 0;
    RC_LOG() << layout;
    RC_ASSERT(simulate(model, layout, audit) == reference_outcome(model, audit));
  });
}

TEST_P(RandomModels, EqualTheReferenceWithTheRowsOfAFormerEngine) {
  for (std::uint64_t seed = 0; seed < (spikemux::test::is_sanitized ? 3 : 10); ++seed) {
    Generator generator(mix(seed), GetParam());
    const Model model = generator.model();
    const bool audit = generator.between(0, 1) == 0;
    Layout layout = generator.layout();
    if (layout.delivery.block_neurons <= 1)
      layout.delivery.block_neurons = GetParam() == Family::by_source ? 256 : 7;
    layout.compression = Compression::on;
    const Digest fingerprint = Trial(model, audit).run_to(1, layout).fingerprint;
    layout.former_workers = generator.between(1, static_cast<int>(std::min(layout.threads, 8U)));
    Trial trial(model, audit);
    trial.run_to(model.last_step / 2, layout).run_to(model.last_step, layout);
    EXPECT_EQ(trial.outcome, reference_outcome(model, audit)) << layout;
    EXPECT_EQ(trial.fingerprint, fingerprint) << layout;
  }
}

TEST(HeldSpikes, MeetTheBaselineThatAScheduleSetsAmongThem) {
  const Model model = model_from(R"(
    [[population]]
    name = "cells"
    size = 2
    model = "iaf_psc_exp"
    params = { I_e = 900.0 }
    [[population]]
    name = "reward"
    size = 1
    model = "volume_transmitter"
    [[synapse_type]]
    name = "learning"
    model = "stdp_dopamine_synapse"
    volume_transmitter = "reward"
    params = { c = 1.0 }
    schedule = [{ start = 0.2, params.b = 0.1 }, { start = 10.2, params.b = 0.2 }]
    [[projection]]
    source = "cells"
    target = "cells"
    rule = "all_to_all"
    synapse_type = "learning"
    weight = 20.0
    delay = 10.0
  )",
                                 30, 1);
  EXPECT_EQ(simulate(model, {.holds = true}, true), reference_outcome(model, true));
}

TEST_P(RandomModels, EqualTheReferenceAtEveryVectorWidth) {
  for_random_seeds([](Generator& generator) {
    const Model model = generator.model();
    use_vector_target("");
    const Layout layout = {
        .threads = 2, .workers = 2, .sharing = generator.one_of({Sharing::by_target, Sharing::by_source})};
    const bool audit = generator.between(0, 1) == 0;
    const Outcome expected = reference_outcome(model, audit);
    for (const std::string& target : available_vector_targets()) {
      RC_LOG() << target << ' ' << layout << '\n';
      use_vector_target(target);
      RC_ASSERT(simulate(model, layout, audit) == expected);
    }
  });
  use_vector_target("");
}

TEST_P(RandomModels, GoOnFromAnyStepOnAnotherLayoutAndAfterARollback) {
  for_random_seeds([](Generator& generator) {
    const Model model = generator.model();
    const Step first_stop = generator.between(1, static_cast<int>(model.last_step) - 2);
    const Step second_stop =
        generator.between(static_cast<int>(first_stop) + 1, static_cast<int>(model.last_step) - 1);
    const bool audit = generator.between(0, 1) == 0;
    Trial trial(model, audit);
    std::vector<Digest> fingerprints;
    for (const Step stop : {first_stop, second_stop, model.last_step}) {
      const Layout layout = generator.layout();
      RC_LOG() << layout << " to step " << stop << '\n';
      fingerprints.push_back(trial.run_to(stop, layout, generator.one_of<Step>({0, 200})).fingerprint);
    }
    RC_ASSERT(trial.outcome == reference_outcome(model, audit));
    RC_ASSERT(fingerprints == std::vector(3, trial.fingerprint));
  });
}

}  // namespace
}  // namespace spikemux::sim::test
