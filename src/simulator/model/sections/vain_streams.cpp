#include "simulator/model/sections/vain_streams.hpp"

#include <fmt/format.h>

#include "simulator/model/sections/population_draws.hpp"
#include "simulator/model/sections/sections.hpp"
#include "simulator/model/sections/twins.hpp"

namespace spikemux::sim {
namespace {

/// Where a section's values take random numbers from.
struct Takers {
  bool of_stream = false;
  bool of_own_draws = false;

  void add(const toml::node& value) {
    if (const toml::array* entries = value.as_array()) {
      for (const toml::node& each : *entries) add(each);
    } else if (const toml::table* table = value.as_table(); table == nullptr) {
      of_stream |= value.is_string();
    } else if (table->contains("draws")) {
      of_own_draws = true;
    } else {
      for (const auto& [key, each] : *table) add(each);  // A distribution has its kind as text.
    }
  }
};

bool has_only_own_draws(const Table& section) {
  Takers takers;
  for (const char* key : {"params", "positions", "tau_minus_at_spikes", "weight", "delay"}) {
    if (const auto value = section.find(key)) takers.add(value->node());
  }
  return takers.of_own_draws && !takers.of_stream;
}

/// Also one that is silent for now.
bool can_send_noise(const Stimulus& stimulus) {
  if (std::holds_alternative<Current>(stimulus.signal))
    return std::ranges::count(stimulus.model->parameters, "std", &StimulusParameter::name) > 0;
  return !std::holds_alternative<ListedSpikes>(stimulus.signal);
}

/// `draws_itself` tells of a position whether that section draws more than its values.
void note_overruled(const std::vector<Table>& sections, const std::set<Stream>& passed,
                    const std::function<bool(std::size_t)>& draws_itself, Model& model) {
  for (std::size_t at = 0; at < sections.size(); ++at) {
    const Table& section = sections[at];
    const auto field = section.find("stream");
    if (!field) continue;
    const std::uint64_t stream = field->whole_number(0, UINT32_MAX);
    const bool asks_for_new_values = stream > (model.draws_by_name ? 0 : sections.size());
    const bool is_stimulus = section.key() == "stimulus";
    if (std::string cause = describe_overruled_stream(section, passed); !cause.empty()) {
      model.vain_keys.push_back({field->origin(), std::move(cause), is_stimulus});
    } else if (asks_for_new_values && !section.find("draws") && !draws_itself(at) &&
               has_only_own_draws(section)) {
      model.vain_keys.push_back(
          {field->origin(),
           fmt::format("stream {} would have no effect, since each random value of this {} has draws; for "
                       "other random numbers, change their draws.stream instead, or else remove this key",
                       stream, section.key()),
           is_stimulus});
    }
  }
}

}  // namespace

void note_overruled_streams(const Table& document, Model& model) {
  if (document.quirks().has(Quirk::ignored_streams)) return;
  note_overruled(
      document.tables("population"), {}, [&](std::size_t at) { return draws_noise(model.populations[at]); },
      model);
  note_overruled(
      document.tables("projection"), {},
      [&](std::size_t at) { return draws_pairs(model.projections[at].rule); }, model);
  note_overruled(
      document.tables("stimulus"), read_passed_streams(document),
      [&](std::size_t at) { return can_send_noise(model.stimuli[at]); }, model);
}

void refuse_vain_keys(const Model& model, const Model* origin) {
  std::multiset<std::string_view> inherited;
  for (const VainKey& each : origin != nullptr ? origin->vain_keys : std::span<const VainKey>())
    inherited.insert(each.cause);
  for (const VainKey& each : model.vain_keys) {
    if (origin != nullptr && (!each.is_of_stimulus || inherited.extract(each.cause))) continue;
    throw InputError(fmt::format("{}: {}", each.origin, each.cause));
  }
}

}  // namespace spikemux::sim
