#include "simulator/output/compare_names.hpp"

#include <fmt/format.h>

#include <unordered_map>

namespace spikemux::sim {
namespace {

bool are_alike(const Population& a, const Population& b) { return a.neurons.first == b.neurons.first; }

bool are_alike(const Recorder& a, const Recorder& b) {
  const auto what = [](const Recorder& recorder) {
    const auto* meter = std::get_if<Multimeter>(&recorder.model);
    const auto* sampler = std::get_if<WeightSampler>(&recorder.model);
    return std::tuple(meter != nullptr ? meter->recordables : std::vector<const Recordable*>(),
                      sampler != nullptr ? sampler->type : SynapseType{0}, recorder.neurons.range.first,
                      recorder.neurons.range.size, recorder.interval, recorder.start, recorder.stop);
  };
  return what(a) == what(b) && a.neurons.listed == b.neurons.listed;
}

/// One of `a` that `b` has under another name, while its own name means something else there.
template <class Section>
const Section* find_misplaced(const std::vector<Section>& a, const std::vector<Section>& b) {
  std::unordered_map<std::string_view, const Section*> in_b;
  for (const Section& section : b) in_b.emplace(section.name, &section);
  for (const Section& section : a) {
    const auto is_alike = [&](const Section& other) { return are_alike(section, other); };
    const auto namesake = in_b.find(section.name);
    if (namesake != in_b.end() && !is_alike(*namesake->second) && std::ranges::any_of(b, is_alike))
      return &section;
  }
  return nullptr;
}

}  // namespace

std::optional<std::string> misplaced_name(const Selection& a, const Selection& b) {
  const auto describe = [&](std::string_view kind, const std::string& name) {
    return fmt::format("the spikes agree, but {} {} of {} has another name in {}", kind, name,
                       a.folder().string(), b.folder().string());
  };
  if (const Population* population = find_misplaced(a.model().populations, b.model().populations))
    return describe("population", population->name);
  if (const Recorder* recorder = find_misplaced(a.model().recorders, b.model().recorders))
    return describe("recorder", recorder->name);
  return {};
}

std::string_view note_on_recorders(const Model& a, const Model& b) {
  return std::ranges::is_permutation(a.recorders, b.recorders, {}, &Recorder::name, &Recorder::name)
             ? ""
             : "; the recorders have different names";
}

}  // namespace spikemux::sim
