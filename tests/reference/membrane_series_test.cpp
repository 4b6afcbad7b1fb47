// The neurons that membrane_series-inl.hpp moves, against a slow and precise solution of their equations.
#include <gmock/gmock.h>

#include <cmath>
#include <numbers>
#include <random>

#include "dynamics/models.hpp"
#include "simulator/dynamics/neuron_parameters.hpp"
#include "simulator/reference/neurons.hpp"

namespace spikemux::sim {
namespace {

/// NEST's equations, by classical Runge-Kutta in substeps of at most 1 microsecond. They shrink at a spike
/// and around the threshold.
class Yardstick {
 public:
  explicit Yardstick(const Model& model) : model_(model) {}

  double potential() const { return y_[v]; }
  double speed() const { return std::abs(slope_at(y_)[v]); }

  /// Returns the number of spikes.
  std::size_t advance(reference::Input input) {
    std::size_t spikes = 0;
    const auto fire = [&] {
      ++spikes;
      y_[v] = value("V_reset");
      y_[w] += value("b");
      y_[g + 2] += value("q_sfa");
      y_[g + 3] += value("q_rr");
      held_steps_ = value("t_ref") > 0 ? 1 + static_cast<int>(std::ceil(value("t_ref") / model_.step_ms)) : 0;
    };
    for (double rest = model_.step_ms; rest > 0;) {
      const double to_ceiling_mv = std::max(std::abs(ceiling_ - y_[v]) / 2, 1e-9);
      const double stride_mv = delta_ > 0 ? std::min(to_ceiling_mv, delta_ / 50) : to_ceiling_mv;
      const double h =
          std::min({rest, 1e-3, stride_mv / speed(), 0.02 * capacitance_ / (y_[g] + y_[g + 1] + y_[g + 3])});
      substep(h);
      rest -= h;
      if (resets_within_ && y_[v] >= ceiling_) fire();
    }
    if (!resets_within_ && held_steps_ == 0 && y_[v] >= threshold_) fire();
    held_steps_ = std::max(held_steps_ - 1, 0);
    const bool is_alpha = model_.populations[0].model->name.ends_with("alpha");
    for (const std::size_t i : {0, 1}) {
      const double weight = i == 0 ? input.excitatory : -input.inhibitory;
      y_[(is_alpha ? dg : g) + i] += weight * (is_alpha ? std::numbers::e / taus_[i] : 1);
    }
    return spikes;
  }

 private:
  static constexpr std::size_t v = 0, w = 1, g = 2, dg = 6;
  using State = std::array<double, 10>;

  double value(std::string_view name, double otherwise = 0) const {
    const Population& population = model_.populations[0];
    const auto found = std::ranges::find(population.model->parameters, name, &NeuronParameter::name);
    if (found == population.model->parameters.end()) return otherwise;
    return parameter_values(model_, population, *found, all_neurons(model_))[0];
  }

  State slope_at(const State& y) const {
    State slope{};
    const double seen = std::min(y[v], ceiling_);
    double current = bias_ - leak_ * (seen - resting_) - y[w];
    if (delta_ > 0) current += leak_ * delta_ * std::exp((seen - threshold_) / delta_);
    for (std::size_t i = 0; i < taus_.size(); ++i) {
      current -= y[g + i] * (seen - reversals_[i]);
      slope[g + i] = y[dg + i] - y[g + i] / taus_[i];
      slope[dg + i] = -y[dg + i] / taus_[i];
    }
    slope[v] = held_steps_ > 0 ? 0 : current / capacitance_;
    slope[w] = (coupling_ * (seen - resting_) - y[w]) / tau_w_;
    return slope;
  }

  void substep(double h) {
    const auto moved = [](State y, double by, const State& slope) {
      for (std::size_t i = 0; i < y.size(); ++i) y[i] += by * slope[i];
      return y;
    };
    const State a = slope_at(y_), b = slope_at(moved(y_, h / 2, a)), c = slope_at(moved(y_, h / 2, b));
    const State d = slope_at(moved(y_, h, c));
    y_ = moved(moved(moved(moved(y_, h / 6, a), h / 3, b), h / 3, c), h / 6, d);
  }

  const Model& model_;
  double capacitance_ = value("C_m"), leak_ = value("g_L"), resting_ = value("E_L"), bias_ = value("I_e");
  double threshold_ = value("V_th"), delta_ = value("Delta_T");
  bool resets_within_ = delta_ > 0 ||
                        (value("tau_w") > 0 && value("t_ref") == 0 && value("V_reset") < threshold_);
  double ceiling_ = resets_within_ && delta_ == 0 ? threshold_ : value("V_peak", threshold_);
  double coupling_ = value("a"), tau_w_ = value("tau_w", 1);
  std::array<double, 4> taus_ = {value("tau_syn_ex"), value("tau_syn_in"), value("tau_sfa", 1),
                                 value("tau_rr", 1)};
  std::array<double, 4> reversals_ = {value("E_ex"), value("E_in"), value("E_sfa"), value("E_rr")};
  State y_ = {value("V_m")};
  int held_steps_ = 0;
};

struct Case {
  std::string_view params;
  double weight = 0;  ///< The largest, in nS. Two of each sign arrive in a ms.
};

/// For 100 ms, the spikes are the same, and the potential is off by at most `error_mv` and a shift of
/// `shift_ms` for each spike, counting the next.
void expect_close(std::string_view name, Case given, double step_ms, double error_mv, double shift_ms) {
  SCOPED_TRACE(fmt::format("{}: {}; {} nS, step {}", name, given.params, given.weight, step_ms));
  const Model model = model_of(population("a", 1, name, given.params), 100, step_ms);
  reference::Neurons neurons(model, reference::Subset(model));
  Yardstick yardstick(model);
  std::mt19937 random(5);
  const auto weight = [&] {
    const double chance = random() * 0x1p-32, share = random() * 0x1p-32;
    return chance < 2 * step_ms ? given.weight * share : 0;
  };
  std::vector<Spike> fired;
  std::size_t spikes = 0;
  double worst = 0;
  for (Step step = 1; step <= model.last_step; ++step) {
    const reference::Input input = {weight(), -weight()};
    ASSERT_EQ(neurons.advance(step, {&input, 1}, infinity, fired), Spike{});
    spikes += yardstick.advance(input);
    ASSERT_EQ(fired.size(), spikes) << step;
    const double potential = neurons.read(0, model.populations[0].model->recordables.front());
    worst = std::max(worst, std::abs(potential - yardstick.potential()) /
                                (error_mv + shift_ms * (spikes + 1) * yardstick.speed()));
  }
  EXPECT_LE(worst, 1);
  EXPECT_GT(spikes, 0U);
}

TEST(MembraneSeries, FollowsTheEquationOfTheIntegrateAndFireNeurons) {
  for (const char* name : {"iaf_cond_alpha", "iaf_cond_exp_sfa_rr"}) {
    for (const Case given :
         {Case{"I_e = 900"}, Case{"I_e = 1500", 5}, Case{"I_e = 600, tau_syn_in = 0.5", 100},
          Case{"tau_syn_ex = 0.2, tau_syn_in = 0.3", 1000}, Case{"tau_syn_ex = 0.3, tau_syn_in = 0.4", 1e4},
          Case{"C_m = 5, tau_syn_ex = 1, tau_syn_in = 1", 20},
          Case{"I_e = 700, tau_syn_ex = 0.02, tau_syn_in = 0.05", 300}}) {
      for (const double step_ms : {0.1, 1.0}) expect_close(name, given, step_ms, 5e-6, 0);
    }
  }
}

TEST(MembraneSeries, FollowsTheEquationOfTheAdaptiveNeuronsThroughTheirSpikes) {
  for (const char* name : {"aeif_cond_exp", "aeif_cond_alpha"}) {
    for (const Case given :
         {Case{"I_e = 900"}, Case{"I_e = 1500, t_ref = 2", 5}, Case{"I_e = 60000"},
          Case{"tau_syn_ex = 1, tau_syn_in = 1, t_ref = 0.5", 1000}, Case{"I_e = 1500, V_peak = -45", 5},
          Case{"I_e = 3000, Delta_T = 0.01, V_peak = -50", 10},
          Case{"I_e = 1500, Delta_T = 0, V_peak = -50.3", 5},
          Case{"I_e = 1500, Delta_T = 0, V_peak = -50.3, t_ref = 1", 5},
          Case{"I_e = 900, Delta_T = 0, V_reset = -50"}, Case{"I_e = 60000, Delta_T = 0"},
          Case{"I_e = 900, g_L = 0, V_peak = -40", 1},
          Case{"I_e = 900, V_reset = -46, tau_w = 20, b = 150"}}) {
      for (const double step_ms : {0.1, 1.0}) expect_close(name, given, step_ms, 5e-5, 2e-6);
    }
  }
}

}  // namespace
}  // namespace spikemux::sim
