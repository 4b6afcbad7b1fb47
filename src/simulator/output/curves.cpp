#include "simulator/output/curves.hpp"

#include <fmt/format.h>

#include <cmath>

#include "simulator/output/sample_reader.hpp"

namespace spikemux::sim {
namespace {

constexpr std::size_t most_single_curves = 5;

void add_value(Curve& curve, std::size_t column, double value) {
  if (std::isfinite(value)) curve.add(column, value);
}

/// Gives a recorder's portions, with only the samples of selected neurons.
template <class Take>
void for_each_portion(const Selection& selection, const Recorder& recorder, Take take) {
  SampleReader reader(selection, recorder);
  std::vector<Sample> kept;
  for (auto portion = reader.next(); !portion.empty(); portion = reader.next()) {
    kept.clear();
    std::ranges::copy_if(portion, std::back_inserter(kept),
                         [&](const Sample& sample) { return selection.passes(sample.source); });
    if (!kept.empty()) take(std::span<const Sample>(kept));
  }
}

/// The first samples of the last step that has any. Earlier steps may be an origin's, of other neurons.
std::vector<Sample> last_leading_samples(const Selection& selection, const Recorder& recorder,
                                         std::size_t most) {
  std::vector<Sample> leading;
  for_each_portion(selection, recorder, [&](std::span<const Sample> portion) {
    if (!leading.empty() && leading.front().step != portion.front().step) leading.clear();
    std::ranges::copy(portion.first(std::min(portion.size(), most - leading.size())),
                      std::back_inserter(leading));
  });
  return leading;
}

/// Collects one panel from portions of samples, of which every `stride`-th is its own.
class PanelMaker {
 public:
  /// `drawn` is a portion with the neurons or synapses that get a curve.
  PanelMaker(std::size_t first, std::size_t stride, bool has_synapses, std::span<const Sample> drawn)
      : first_(first), stride_(stride), has_synapses_(has_synapses) {
    for (std::size_t at = first; at < drawn.size(); at += stride)
      singles_.try_emplace({drawn[at].source, drawn[at].index});
  }

  void add(std::span<const Sample> portion, std::size_t column) {
    if (portion.front().step != step_) {
      end_step();
      step_ = portion.front().step;
      column_ = column;
      sum_ = 0;
      count_ = 0;
    }
    for (std::size_t at = first_; at < portion.size(); at += stride_) {
      const Sample& sample = portion[at];
      sum_ += sample.value;
      ++count_;
      if (const auto single = singles_.find({sample.source, sample.index}); single != singles_.end())
        add_value(single->second, column, sample.value);
    }
  }

  bool empty() const { return count_ == 0; }

  CurvePanel finish(const std::string& title, const Model& model) && {
    end_step();
    CurvePanel panel{title, {}};
    for (auto& [key, curve] : singles_) {
      const std::uint32_t id = id_of(model, key.first);
      curve.name = has_synapses_ ? fmt::format("synapse {} onto {}", key.second + 1, id)
                                 : fmt::format("neuron {}", id);
      panel.curves.push_back(std::move(curve));
    }
    mean_.name = fmt::format("mean of {}", count_);
    panel.curves.push_back(std::move(mean_));
    return panel;
  }

 private:
  void end_step() {
    if (count_ > 0) add_value(mean_, column_, sum_ / static_cast<double>(count_));
  }

  std::size_t first_;
  std::size_t stride_;
  bool has_synapses_;
  Step step_ = 0;
  std::size_t column_ = 0;
  double sum_ = 0;
  std::size_t count_ = 0;  ///< So far in that step.
  std::map<std::pair<SourceId, std::uint32_t>, Curve> singles_;
  Curve mean_;
};

}  // namespace

std::vector<CurvePanel> measure_curves(const Selection& selection, const PlottedActivity& activity) {
  std::vector<CurvePanel> panels;
  for (const Recorder& recorder : selection.model().recorders) {
    if (std::holds_alternative<WeightRecorder>(recorder.model)) continue;  // Its events form no curves.
    const std::vector<std::string_view> names = value_names(recorder);
    const auto* meter = std::get_if<Multimeter>(&recorder.model);
    const std::vector<Sample> drawn =
        last_leading_samples(selection, recorder, most_single_curves * names.size());
    if (drawn.empty()) continue;
    std::vector<PanelMaker> makers;
    for (std::size_t value = 0; value < names.size(); ++value)
      makers.emplace_back(value, names.size(), meter == nullptr, drawn);
    for_each_portion(selection, recorder, [&](std::span<const Sample> samples) {
      const std::size_t column = activity.column_at(selection.time().milliseconds(samples.front().step));
      for (PanelMaker& maker : makers) maker.add(samples, column);
    });
    for (std::size_t value = 0; value < names.size() && !makers[value].empty(); ++value) {
      const std::string unit = meter == nullptr ? "" : fmt::format(" ({})", meter->recordables[value]->unit);
      panels.push_back(std::move(makers[value])
                           .finish(fmt::format("{}{} of recorder {}", names[value], unit, recorder.name),
                                   selection.model()));
    }
  }
  return panels;
}

}  // namespace spikemux::sim
